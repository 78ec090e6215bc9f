/* A treap with recursive updates and a comparison callback: calls, indirect calls and malloc. */
#include "benchmark.h"

#include <stdlib.h>

#define INSERTION_COUNT 60000

struct node {
    struct node *children[2];
    uint32_t key, priority;
};

static int compare_keys(uint32_t left, uint32_t right) { return (left > right) - (left < right); }

/* Volatile, so that the compiler keeps the indirect call. */
static int (*volatile comparator)(uint32_t, uint32_t) = compare_keys;

static struct node *insert_key(struct node *root, uint32_t key) {
    if (!root) {
        root = malloc(sizeof *root);
        *root = (struct node){.key = key, .priority = mix_bits(key)};
        return root;
    }
    int order = comparator(key, root->key), side = order > 0;
    if (order == 0)
        return root;
    struct node *child = root->children[side] = insert_key(root->children[side], key);
    if (child->priority <= root->priority)
        return root;
    root->children[side] = child->children[!side];
    child->children[!side] = root;
    return child;
}

static uint64_t hash_tree(const struct node *root) {
    return root ? mix_bits(hash_tree(root->children[0]) + root->key) ^ hash_tree(root->children[1]) : 0;
}

static uint64_t run_iteration(uint64_t *random_state) {
    static struct node *root;
    uint64_t sum = 0;
    for (int index = 0; index < INSERTION_COUNT; index++) {
        root = insert_key(root, generate_random(random_state) % 10000);
        if (index % 1000 == 0)
            sum += hash_tree(root);
    }
    return sum;
}
