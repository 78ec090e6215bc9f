/* An ecall of the program continues at the second instruction, and the machine starts at the third,
 * by which a commitment shows its version. */
    .section .text.entry, "ax"
    .globl _start
_start:
    .option push
    .option norvc
    ebreak
    j system_call
    j start_process
    ebreak
    .option pop

/* void read_dataset_leaves(void *leaves, uint64_t offset, size_t leaf_count); see crates/vm/src/dataset_read.rs.
 * Tests call it at this address. */
    .globl read_dataset_leaves
read_dataset_leaves:
    li a7, 0x4701
    ecall
    ret

start_process:
    /* prepare_process() fills the top INITIAL_STACK_BYTES of the stack, so its own frame lies below. */
    li sp, 0x7c000000 - (52 << 10)
    call prepare_process
    mv sp, a0
    /* A nonzero a0 would be an exit handler. Without a frame, no backtrace leads into the previous program. */
    li a0, 0
    li s0, 0
    li ra, 0
    jr a1

.macro access_saved_registers instruction
    .set offset, 64
    .irp register, ra, t0, t1, t2, t3, t4, t5, t6
        \instruction \register, offset(sp)
        .set offset, offset + 8
    .endr
    .irp index, 1, 2, 3, 4, 5, 6, 7
        \instruction a\index, 8 * \index(sp)
    .endr
.endm

/* Linux preserves every register but a0. The ABI has no red zone, so the program's stack is free below sp. */
system_call:
    addi sp, sp, -128
    sd a0, 0(sp)
    access_saved_registers sd
    mv a0, a7
    mv a1, sp
    call handle_system_call
    access_saved_registers ld
    addi sp, sp, 128
    mret
