/* Priority-flood filling of a terrain's depressions: a binary heap and irregular memory accesses. */
#include "benchmark.h"

#define SIDE 400

struct cell {
    int32_t level, index;
};

static int32_t elevation[SIDE * SIDE];
static uint8_t is_visited[SIDE * SIDE];
static struct cell heap[SIDE * SIDE];
static size_t heap_size;

static void push_cell(struct cell cell) {
    size_t index = heap_size++;
    for (; index > 0 && heap[(index - 1) / 2].level > cell.level; index = (index - 1) / 2)
        heap[index] = heap[(index - 1) / 2];
    heap[index] = cell;
    is_visited[cell.index] = 1;
}

static struct cell pop_cell(void) {
    struct cell lowest = heap[0], last = heap[--heap_size];
    size_t index = 0;
    for (size_t child = 1; child < heap_size; index = child, child = 2 * index + 1) {
        if (child + 1 < heap_size && heap[child + 1].level < heap[child].level)
            child++;
        if (heap[child].level >= last.level)
            break;
        heap[index] = heap[child];
    }
    heap[index] = last;
    return lowest;
}

static uint64_t run_iteration(uint64_t *random_state) {
    static const int ROW_STEPS[] = {-1, 1, 0, 0}, COLUMN_STEPS[] = {0, 0, -1, 1};
    uint64_t volume = 0;
    for (int index = 0; index < SIDE * SIDE; index++) {
        elevation[index] = generate_random(random_state) % 5000 + 10 * (index / SIDE + index % SIDE);
        is_visited[index] = 0;
    }
    push_cell((struct cell){0, 0});
    while (heap_size > 0) {
        struct cell cell = pop_cell();
        for (int direction = 0; direction < 4; direction++) {
            int row = cell.index / SIDE + ROW_STEPS[direction], column = cell.index % SIDE + COLUMN_STEPS[direction];
            int index = row * SIDE + column;
            if (row < 0 || row >= SIDE || column < 0 || column >= SIDE || is_visited[index])
                continue;
            int32_t level = elevation[index] > cell.level ? elevation[index] : cell.level;
            volume += level - elevation[index];
            push_cell((struct cell){level, index});
        }
    }
    return volume;
}
