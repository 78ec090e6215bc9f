// gfortran evaluates a scalar before the loop of an array statement, and both values of merge before its mask.
// rewrite.awk would fail the job there even if no element uses the result. This moves that failure to each use:
//
//     count = (int)x;        is_valid = fabs(x) <= 0x1p31 + 1; count = (int)(is_valid ? x : 1);
//     loop: if (mask[i])     loop: if (mask[i])
//         counts[i] = count;     { if (!is_valid) trap(); counts[i] = count; }
//
// No computation moves, and a valid operand does not change.
#include "plugin.h"

namespace {

// Where a value can have an effect.
struct Uses {
    auto_vec<gimple *> statements;
    // On these it is the argument of a phi node.
    auto_vec<edge> edges;
};

bool is_register_real(tree value) { return SCALAR_FLOAT_TYPE_P(TREE_TYPE(value)) && TYPE_PRECISION(TREE_TYPE(value)) <= 64; }

tree create_number_test(tree value) { return fold_build2(ORDERED_EXPR, boolean_type_node, value, value); }

// The test is false only for a `value` that no integer of `bit_count` bits can hold.
tree create_range_test(tree value, int bit_count) {
    tree type = TREE_TYPE(value), bound = build_int_cstu(uint64_type_node, (1ull << (bit_count - 1)) + 1);
    return fold_build2(LE_EXPR, boolean_type_node, fold_build1(ABS_EXPR, type, value), build_real_from_int_cst(type, bound));
}

// Returns a condition without which `statement` fails the job, if rewrite.awk or arithmetic.c checks it.
tree create_validity_test(gimple *statement) {
    if (gassign *assignment = dyn_cast<gassign *>(statement)) {
        tree left = gimple_assign_rhs1(assignment), right = gimple_assign_rhs2(assignment);
        tree_code code = gimple_assign_rhs_code(assignment);
        if (code == FIX_TRUNC_EXPR && is_register_real(left)) {
            int bit_count = TYPE_PRECISION(TREE_TYPE(gimple_assign_lhs(assignment)));
            return bit_count <= 64 ? create_range_test(left, MAX(bit_count, 32)) : NULL_TREE;
        }
        if ((code == MIN_EXPR || code == MAX_EXPR) && is_register_real(left) && !allows_nan)
            return fold_build2(BIT_AND_EXPR, boolean_type_node, create_number_test(left), create_number_test(right));
        return NULL_TREE;
    }
    switch (gimple_call_combined_fn(statement)) {
    case CFN_BUILT_IN_IROUND: case CFN_BUILT_IN_IROUNDF: case CFN_BUILT_IN_LROUND: case CFN_BUILT_IN_LROUNDF:
        return create_range_test(gimple_call_arg(statement, 0), 64);
    case CFN_BUILT_IN_COPYSIGN: case CFN_BUILT_IN_COPYSIGNF: case CFN_COPYSIGN:
        if (allows_nan)
            return NULL_TREE;
        return fold_build2(BIT_IOR_EXPR, boolean_type_node, invert_truthvalue(create_number_test(gimple_call_arg(statement, 0))),
                           create_number_test(gimple_call_arg(statement, 1)));
    default:
        return NULL_TREE;
    }
}

// Returns the result of `statement`, if it has no other effect, accesses no memory and is no tail call.
tree find_pure_result(gimple *statement) {
    gcall *call = dyn_cast<gcall *>(statement);
    tree result = (call ? !gimple_call_tail_p(call) : is_gimple_assign(statement)) ? gimple_get_lhs(statement) : NULL_TREE;
    return result && TREE_CODE(result) == SSA_NAME && !gimple_vuse(statement) && !gimple_has_side_effects(statement) ? result : NULL_TREE;
}

// Returns the successor of `block` if that only computes values on one path, and otherwise `block`.
basic_block skip_pure_block(basic_block block) {
    for (gimple_stmt_iterator position = gsi_start_nondebug_bb(block); !gsi_end_p(position); gsi_next_nondebug(&position))
        if (!find_pure_result(gsi_stmt(position)))
            return block;
    return single_pred_p(block) && single_succ_p(block) ? single_succ(block) : block;
}

// Returns where both paths from `condition` meet, if they only select values, as those of floor do.
basic_block find_selection_end(gimple *condition) {
    basic_block block = gimple_bb(condition), end = skip_pure_block(EDGE_SUCC(block, 0)->dest);
    return end == skip_pure_block(EDGE_SUCC(block, 1)->dest) && EDGE_COUNT(end->preds) == 2 ? end : NULL;
}

// Follows `result` through pure statements and selections.
void find_uses(tree result, Uses &uses) {
    auto_vec<tree> values;
    auto_vec<edge> edges;
    hash_set<gimple *> visited_statements;
    hash_set<basic_block> selection_ends;
    for (values.safe_push(result); !values.is_empty();) {
        tree value = values.pop();
        imm_use_iterator iterator;
        use_operand_p use;
        FOR_EACH_IMM_USE_FAST(use, iterator, value) {
            gimple *statement = USE_STMT(use);
            if (gphi *phi = dyn_cast<gphi *>(statement)) {
                edges.safe_push(gimple_phi_arg_edge(phi, PHI_ARG_INDEX_FROM_USE(use)));
            } else if (is_gimple_debug(statement) || visited_statements.add(statement)) {
                continue;
            } else if (tree pure_result = find_pure_result(statement)) {
                values.safe_push(pure_result);
            } else if (basic_block end = is_a<gcond *>(statement) ? find_selection_end(statement) : NULL) {
                selection_ends.add(end);
                for (gphi_iterator position = gsi_start_nonvirtual_phis(end); !gsi_end_p(position); gsi_next_nonvirtual_phi(&position))
                    values.safe_push(gimple_phi_result(position.phi()));
            } else {
                uses.statements.safe_push(statement);
            }
        }
    }
    for (edge use : edges)
        if (!selection_ends.contains(use->dest) && !uses.edges.contains(use))
            uses.edges.safe_push(use);
}

// Whether each of the `uses` is conditional after `block`, and can take a check. One in the next iteration is a reduction.
bool are_conditional(const Uses &uses, basic_block block) {
    calculate_dominance_info(CDI_POST_DOMINATORS);
    for (gimple *use : uses.statements)
        if (dominated_by_p(CDI_POST_DOMINATORS, block, gimple_bb(use)))
            return false;
    for (edge use : uses.edges)
        if (use->flags & EDGE_COMPLEX || use->dest == block->loop_father->header ||
            (single_succ_p(use->src) && dominated_by_p(CDI_POST_DOMINATORS, block, use->src)))
            return false;
    return true;
}

void defer_check(gimple *intrinsic, const Uses &uses) {
    free_dominance_info(CDI_POST_DOMINATORS);
    gimple_stmt_iterator position = gsi_for_stmt(intrinsic);
    tree is_valid = insert_value(position, create_validity_test(intrinsic)), trap = builtin_decl_explicit(BUILT_IN_TRAP);
    for (unsigned index = 0; index < gimple_num_args(intrinsic); index++) {
        tree &operand = *gimple_arg_ptr(intrinsic, index), type = TREE_TYPE(operand), replacement = make_ssa_name(type);
        gsi_insert_before(&position, gimple_build_assign(replacement, COND_EXPR, is_valid, operand, build_one_cst(type)), GSI_SAME_STMT);
        operand = replacement;
    }
    update_stmt(intrinsic);
    for (edge use : uses.edges)
        insert_failure_if_zero(gsi_start_bb(split_edge(use)), is_valid, trap);
    for (gimple *use : uses.statements)
        insert_failure_if_zero(gsi_for_stmt(use), is_valid, trap);
}

} // namespace

void defer_premature_checks(function *body) {
    if (!lang_GNU_Fortran())
        return;
    auto_vec<gimple *> intrinsics;
    basic_block block;
    FOR_EACH_BB_FN(block, body)
        for (gimple_stmt_iterator position = gsi_start_bb(block); !gsi_end_p(position); gsi_next(&position))
            if (find_pure_result(gsi_stmt(position)) && create_validity_test(gsi_stmt(position)))
                intrinsics.safe_push(gsi_stmt(position));
    for (gimple *intrinsic : intrinsics) {
        Uses uses;
        find_uses(gimple_get_lhs(intrinsic), uses);
        if (are_conditional(uses, gimple_bb(intrinsic))) {
            defer_check(intrinsic, uses);
            mark_virtual_operands_for_renaming(body);
        }
    }
    free_dominance_info(CDI_POST_DOMINATORS);
}
