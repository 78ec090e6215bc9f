/* The code ends before what the loader writes. The variables lie on both sides of the ring of standard error. */
MEMORY {
    code : ORIGIN = 0x8000, LENGTH = 0xe700 - 0x8000
    descriptors : ORIGIN = 0x7e001000, LENGTH = 60K
    variables : ORIGIN = 0x7e020000, LENGTH = 128K
}

SECTIONS {
    .text : { *(.text.entry) *(.text .text.*) *(.rodata .rodata.* .srodata .srodata.*) } > code
    .descriptors (NOLOAD) : { *(.bss.descriptors) } > descriptors
    .bss (NOLOAD) : { *(.sbss .sbss.* .bss .bss.*) } > variables
    .data : { *(.data .data.* .sdata .sdata.*) } > variables
    ASSERT(SIZEOF(.data) == 0, "variables must start as zero")
    /DISCARD/ : { *(.eh_frame .note.* .comment) }
}
