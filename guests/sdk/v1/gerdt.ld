/* Immutable code and constants at 0x10000, then RAM from the next page: stack, data and heap. No address
 * below the stack is writable, so an overflow traps whatever the size of the frame. */
ENTRY(_start)

PHDRS {
    code PT_LOAD FLAGS(5);
    data PT_LOAD FLAGS(6);
    tls PT_TLS;
}

SECTIONS {
    . = 0x10000;
    .text : { KEEP(*(.text.start)) *(.text .text.*) } :code
    .rodata : { *(.rodata .rodata.* .srodata .srodata.* .data.rel.ro .data.rel.ro.*) } :code

    . = ALIGN(4096) + (DEFINED(__stack_bytes) ? __stack_bytes : 8M);
    __stack_end = .;
    .data : {
        __init_array_start = .;
        KEEP(*(SORT_BY_INIT_PRIORITY(.init_array.*))) KEEP(*(.init_array))
        __init_array_end = .;
        __fini_array_start = .;
        KEEP(*(SORT_BY_INIT_PRIORITY(.fini_array.*))) KEEP(*(.fini_array))
        __fini_array_end = .;
        *(.data .data.* .got .got.*)
        __global_pointer$ = . + 0x800;
        *(.sdata .sdata.*)
    } :data

    /* The only thread uses the TLS image itself. picolibc keeps errno there. */
    .tdata : ALIGN(64) { *(.tdata .tdata.*) } :data :tls
    .tbss : ALIGN(64) { *(.tbss .tbss.* .tcommon) } :data :tls
    __tls_base = SIZEOF(.tdata) ? ADDR(.tdata) : ADDR(.tbss);
    .bss ALIGN(ADDR(.tbss) + SIZEOF(.tbss), 64) : { *(.sbss .sbss.* .scommon) *(.bss .bss.* COMMON) } :data
    /* A block follows a header of 8 bytes, and must be 16-byte-aligned. */
    __heap_start = ALIGN(16) + 8;

    /DISCARD/ : { *(.eh_frame .eh_frame_hdr .note .note.* .comment) }
}
