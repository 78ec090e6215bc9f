/* The code ends before the model's declarations. The variables follow the ring of standard error. */
MEMORY {
    code : ORIGIN = 0xc000, LENGTH = 0xf3e0 - 0xc000
    variables : ORIGIN = 0x7e020000, LENGTH = 128K
}

SECTIONS {
    .text : { *(.text.entry) *(.text .text.*) *(.rodata .rodata.* .srodata .srodata.*) } > code
    .bss (NOLOAD) : { *(.sbss .sbss.* .bss .bss.*) } > variables
    .data : { *(.data .data.* .sdata .sdata.*) } > variables
    ASSERT(SIZEOF(.data) == 0, "variables must start as zero")
    /DISCARD/ : { *(.eh_frame .note.* .comment) }
}
