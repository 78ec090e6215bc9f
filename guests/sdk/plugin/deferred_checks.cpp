// gfortran evaluates a scalar before the loop of an array statement, and both values of merge before its mask.
// rewrite.awk would fail the job there even if no element uses the result. This moves that failure to each use:
//
//     count = (int)x;        is_valid = x > -0x1p31 - 1 && x < 0x1p31; count = (int)(is_valid ? x : 1);
//     loop: if (mask[i])     loop: if (mask[i])
//         counts[i] = count;     { if (!is_valid) trap(); counts[i] = count; }
//
// No computation moves, and a valid operand does not change.
#include "plugin.h"

namespace {

// Bounds the search through phi nodes, which could otherwise cycle in an irreducible loop.
const int MAX_PHI_DEPTH = 4;

struct PhiArgument {
    gphi *phi;
    edge source;
};

// Where a value can have an effect.
struct Uses {
    auto_vec<gimple *> statements;
    auto_vec<PhiArgument> phi_arguments;
};

// A failure unless `is_valid`, before `statement` or else on `source`.
struct Check {
    gimple *statement;
    edge source;
    tree is_valid;
};

bool is_register_real(tree value) { return SCALAR_FLOAT_TYPE_P(TREE_TYPE(value)) && TYPE_PRECISION(TREE_TYPE(value)) <= 64; }

tree create_number_test(tree value) { return fold_build2(ORDERED_EXPR, boolean_type_node, value, value); }

// Tests that the integer `result`, widened to at least 32 bits, can hold `value` after rounding or truncation.
tree create_range_test(tree value, tree result, bool is_rounded) {
    tree type = TREE_TYPE(value);
    REAL_VALUE_TYPE power, lower_magnitude, upper_bound;
    real_2expN(&power, MAX(TYPE_PRECISION(TREE_TYPE(result)), 32) - 1, VOIDmode);
    real_arithmetic(&lower_magnitude, PLUS_EXPR, &power, is_rounded ? &dconsthalf : &dconst1);
    real_arithmetic(&upper_bound, MINUS_EXPR, &power, is_rounded ? &dconsthalf : &dconst0);
    auto compare_value = [&](tree_code code, REAL_VALUE_TYPE bound) {
        return fold_build2(code, boolean_type_node, value, build_real(type, real_value_truncate(TYPE_MODE(type), bound)));
    };
    // A lower bound that `type` cannot hold rounds to the smallest integer, which is valid.
    tree_code lower_code = exact_real_truncate(TYPE_MODE(type), &lower_magnitude) ? GT_EXPR : GE_EXPR;
    return fold_build2(BIT_AND_EXPR, boolean_type_node, compare_value(lower_code, real_value_negate(&lower_magnitude)),
                       compare_value(LT_EXPR, upper_bound));
}

// Whether `statement` converts in libgcc, where only this file's check applies.
bool is_software_conversion(gimple *statement) {
    return is_gimple_assign(statement) && gimple_assign_rhs_code(statement) == FIX_TRUNC_EXPR &&
           !is_conversion_instruction(gimple_assign_lhs(statement), gimple_assign_rhs1(statement));
}

// Returns a condition without which `statement` fails the job, if it is checked.
tree create_validity_test(gimple *statement) {
    if (gassign *assignment = dyn_cast<gassign *>(statement)) {
        tree left = gimple_assign_rhs1(assignment), right = gimple_assign_rhs2(assignment);
        tree_code code = gimple_assign_rhs_code(assignment);
        if (code == FIX_TRUNC_EXPR && SCALAR_FLOAT_TYPE_P(TREE_TYPE(left)))
            return create_range_test(left, gimple_assign_lhs(assignment), false);
        if ((code == MIN_EXPR || code == MAX_EXPR) && is_register_real(left) && !allows_nan)
            return fold_build2(BIT_AND_EXPR, boolean_type_node, create_number_test(left), create_number_test(right));
        return NULL_TREE;
    }
    switch (gimple_call_combined_fn(statement)) {
    case CFN_BUILT_IN_IROUND: case CFN_BUILT_IN_IROUNDF: case CFN_BUILT_IN_IROUNDL:
    case CFN_BUILT_IN_LROUND: case CFN_BUILT_IN_LROUNDF: case CFN_BUILT_IN_LROUNDL:
        return create_range_test(gimple_call_arg(statement, 0), gimple_call_lhs(statement), true);
    case CFN_BUILT_IN_COPYSIGN: case CFN_BUILT_IN_COPYSIGNF: case CFN_BUILT_IN_COPYSIGNL: case CFN_COPYSIGN:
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

// Returns the edge that leaves the target of `branch` if that only computes values on one path, and otherwise `branch`.
edge skip_pure_block(edge branch) {
    basic_block block = branch->dest;
    for (gimple_stmt_iterator position = gsi_start_nondebug_bb(block); !gsi_end_p(position); gsi_next_nondebug(&position))
        if (!find_pure_result(gsi_stmt(position)))
            return branch;
    return single_pred_p(block) && single_succ_p(block) ? single_succ_edge(block) : branch;
}

// Follows `result` through pure statements, and through branches that only select values, as that of floor does.
void find_uses(tree result, Uses &uses) {
    auto_vec<tree> values;
    auto_vec<PhiArgument> phi_arguments;
    hash_set<gimple *> visited_statements;
    hash_set<basic_block> selection_ends;
    auto follow_selection = [&](basic_block block) {
        edge left = skip_pure_block(EDGE_SUCC(block, 0)), right = skip_pure_block(EDGE_SUCC(block, 1));
        basic_block end = left->dest;
        if (end != right->dest)
            return false;
        for (gphi_iterator position = gsi_start_nonvirtual_phis(end); !gsi_end_p(position); gsi_next_nonvirtual_phi(&position))
            if (EDGE_COUNT(end->preds) == 2) {
                selection_ends.add(end);
                values.safe_push(gimple_phi_result(position.phi()));
            } else {
                phi_arguments.safe_push({position.phi(), left});
                phi_arguments.safe_push({position.phi(), right});
            }
        return true;
    };
    for (values.safe_push(result); !values.is_empty();) {
        tree value = values.pop();
        imm_use_iterator iterator;
        use_operand_p use;
        FOR_EACH_IMM_USE_FAST(use, iterator, value) {
            gimple *statement = USE_STMT(use);
            if (gphi *phi = dyn_cast<gphi *>(statement))
                phi_arguments.safe_push({phi, gimple_phi_arg_edge(phi, PHI_ARG_INDEX_FROM_USE(use))});
            else if (is_gimple_debug(statement) || visited_statements.add(statement))
                continue;
            else if (tree pure_result = find_pure_result(statement))
                values.safe_push(pure_result);
            else if (!is_a<gcond *>(statement) || !follow_selection(gimple_bb(statement)))
                uses.statements.safe_push(statement);
        }
    }
    for (PhiArgument use : phi_arguments)
        if (!selection_ends.contains(use.source->dest))
            uses.phi_arguments.safe_push(use);
}

bool has_only_conditional_uses(tree result, int phi_depth);

// Whether the check can move from `use` to the uses of its phi node.
bool can_follow_phi(PhiArgument use, int phi_depth) {
    basic_block block = use.source->dest;
    return phi_depth < MAX_PHI_DEPTH && block != block->loop_father->header && !bb_has_abnormal_pred(block) &&
           has_only_conditional_uses(gimple_phi_result(use.phi), phi_depth + 1);
}

// Whether each use of `result` is conditional after its definition, and can take a check. One in the next iteration is a reduction.
bool has_only_conditional_uses(tree result, int phi_depth) {
    Uses uses;
    find_uses(result, uses);
    basic_block block = gimple_bb(SSA_NAME_DEF_STMT(result));
    calculate_dominance_info(CDI_POST_DOMINATORS);
    for (gimple *use : uses.statements)
        if (!is_element_marker(use) && dominated_by_p(CDI_POST_DOMINATORS, block, gimple_bb(use)))
            return false;
    for (PhiArgument use : uses.phi_arguments) {
        edge source = use.source;
        if (source->flags & EDGE_COMPLEX || source->dest == block->loop_father->header ||
            (single_succ_p(source->src) && dominated_by_p(CDI_POST_DOMINATORS, block, source->src) && !can_follow_phi(use, phi_depth)))
            return false;
    }
    return true;
}

// Returns the validity of the result of the phi node of `use`, whose other arguments are valid.
tree create_validity_phi(PhiArgument use, tree is_valid) {
    gphi *phi = create_phi_node(make_ssa_name(TREE_TYPE(is_valid)), use.source->dest);
    for (edge source : use.source->dest->preds)
        add_phi_arg(phi, source == use.source ? is_valid : build_one_cst(TREE_TYPE(is_valid)), source, UNKNOWN_LOCATION);
    return gimple_phi_result(phi);
}

// Appends to `checks` one for each use of `result`. The blocks and edges stay unchanged.
void list_checks(tree result, tree is_valid, int phi_depth, vec<Check> &checks) {
    Uses uses;
    find_uses(result, uses);
    for (gimple *use : uses.statements)
        checks.safe_push({use, NULL, is_valid});
    for (PhiArgument use : uses.phi_arguments)
        if (can_follow_phi(use, phi_depth))
            list_checks(gimple_phi_result(use.phi), create_validity_phi(use, is_valid), phi_depth + 1, checks);
        else
            checks.safe_push({NULL, use.source, is_valid});
}

void insert_check(gimple *intrinsic) {
    free_dominance_info(CDI_POST_DOMINATORS);
    gimple_stmt_iterator position = gsi_for_stmt(intrinsic);
    tree is_valid = insert_value(position, create_validity_test(intrinsic));
    insert_failure_if_zero(position, is_valid, builtin_decl_explicit(BUILT_IN_TRAP));
}

void add_marker_condition(gimple *marker, tree is_valid) {
    gimple_stmt_iterator position = gsi_for_stmt(marker);
    gimple_call_set_arg(marker, 1, insert_value(position, fold_build2(BIT_AND_EXPR, boolean_type_node, gimple_call_arg(marker, 1), is_valid)));
    update_stmt(marker);
}

void defer_check(gimple *intrinsic) {
    gimple_stmt_iterator position = gsi_for_stmt(intrinsic);
    tree is_valid = insert_value(position, create_validity_test(intrinsic)), trap = builtin_decl_explicit(BUILT_IN_TRAP);
    for (unsigned index = 0; index < gimple_num_args(intrinsic); index++) {
        tree &operand = *gimple_arg_ptr(intrinsic, index), type = TREE_TYPE(operand), replacement = make_ssa_name(type);
        gsi_insert_before(&position, gimple_build_assign(replacement, COND_EXPR, is_valid, operand, build_one_cst(type)), GSI_SAME_STMT);
        operand = replacement;
    }
    update_stmt(intrinsic);
    auto_vec<Check> checks;
    list_checks(gimple_get_lhs(intrinsic), is_valid, 0, checks);
    free_dominance_info(CDI_POST_DOMINATORS);
    for (const Check &check : checks)
        if (check.statement && is_element_marker(check.statement))
            add_marker_condition(check.statement, check.is_valid);
        else
            insert_failure_if_zero(check.statement ? gsi_for_stmt(check.statement) : gsi_start_bb(split_edge(check.source)), check.is_valid, trap);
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
        if (has_only_conditional_uses(gimple_get_lhs(intrinsic), 0))
            defer_check(intrinsic);
        else if (is_software_conversion(intrinsic))
            insert_check(intrinsic);
        mark_virtual_operands_for_renaming(body);
    }
    free_dominance_info(CDI_POST_DOMINATORS);
}
