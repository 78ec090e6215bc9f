// Gives calls the behaviour of gcc for x86-64.
#include "plugin.h"

namespace {

bool is_builtin_call(tree expression, built_in_function function) {
    tree callee = TREE_CODE(expression) == CALL_EXPR ? get_callee_fndecl(expression) : NULL_TREE;
    return callee && fndecl_built_in_p(callee, function);
}

// Whether the gimplifier evaluates the arguments of `call` in the target's order, and that order can matter.
bool depends_on_argument_order(tree call) {
    bool has_side_effects = false;
    for (int index = 0; index < call_expr_nargs(call); index++)
        has_side_effects |= TREE_SIDE_EFFECTS(CALL_EXPR_ARG(call, index));
    return has_side_effects && call_expr_nargs(call) > 1 && CALL_EXPR_FN(call) &&
           !is_builtin_call(call, BUILT_IN_VA_START) && !fold_call_expr(input_location, call, false);
}

// Evaluates the function of `call`, and then its arguments from the last to the first. Returns false on an error.
bool evaluate_in_reverse(tree call, gimple_seq *prefix) {
    if (!get_callee_fndecl(call)) {
        tree &function = CALL_EXPR_FN(call), pointer_type = TREE_TYPE(function);
        if (gimplify_expr(&function, prefix, NULL, is_gimple_call_addr, fb_rvalue) == GS_ERROR)
            return false;
        function = build1(NOP_EXPR, pointer_type, function);
    }
    bool allows_ssa = !(call_expr_flags(call) & ECF_RETURNS_TWICE);
    for (int index = call_expr_nargs(call); index--;) {
        tree &argument = CALL_EXPR_ARG(call, index);
        if (!is_builtin_call(argument, BUILT_IN_VA_ARG_PACK) &&
            gimplify_arg(&argument, prefix, EXPR_LOCATION(call), allows_ssa) == GS_ERROR)
            return false;
    }
    return true;
}

bool is_signbit_call(tree expression) {
    return is_builtin_call(expression, BUILT_IN_SIGNBIT) || is_builtin_call(expression, BUILT_IN_SIGNBITF) ||
           is_builtin_call(expression, BUILT_IN_SIGNBITL);
}

// gfortran expands ieee_copy_sign(x, y) to copysign(x, signbit(y) != 0 ? -1 : 1). Returns that signbit, if `call` has one.
tree find_copied_signbit(tree call) {
    if (!is_builtin_call(call, BUILT_IN_COPYSIGN) && !is_builtin_call(call, BUILT_IN_COPYSIGNF) &&
        !is_builtin_call(call, BUILT_IN_COPYSIGNL))
        return NULL_TREE;
    tree sign = CALL_EXPR_ARG(call, 1), condition = TREE_CODE(sign) == COND_EXPR ? COND_EXPR_COND(sign) : NULL_TREE;
    return condition && COMPARISON_CLASS_P(condition) && is_signbit_call(TREE_OPERAND(condition, 0)) ? TREE_OPERAND(condition, 0) : NULL_TREE;
}

// Evaluates `operand` into a variable, and returns the condition that it is a NaN.
tree create_nan_test(tree &operand, gimple_seq *prefix) {
    operand = get_initialized_tmp_var(operand, prefix, NULL, false);
    return fold_build2(UNORDERED_EXPR, boolean_type_node, operand, operand);
}

void insert_trap(tree condition, gimple_seq *prefix) {
    tree trap = build_call_expr(builtin_decl_explicit(BUILT_IN_TRAP), 0);
    gimplify_and_add(build3(COND_EXPR, void_type_node, condition, trap, NULL_TREE), prefix);
}

// The sign of a NaN depends on the processor. Fortran's other use of signbit, ieee_is_negative, is false for every NaN.
void check_nan_sign(tree call, gimple_seq *prefix) {
    if (allows_nan)
        return;
    if (!lang_GNU_Fortran()) {
        if (is_signbit_call(call))
            insert_trap(create_nan_test(CALL_EXPR_ARG(call, 0), prefix), prefix);
    } else if (tree signbit_call = find_copied_signbit(call)) {
        tree is_nan_sign = create_nan_test(CALL_EXPR_ARG(signbit_call, 0), prefix);
        tree is_number = invert_truthvalue(create_nan_test(CALL_EXPR_ARG(call, 0), prefix));
        insert_trap(build2(TRUTH_ANDIF_EXPR, boolean_type_node, is_nan_sign, is_number), prefix);
    }
}

// Returns the library's name for `statement`, if that is a copysign for which the target has no instruction.
const char *find_software_copysign(gimple *statement) {
    if (!gimple_call_builtin_p(statement, BUILT_IN_NORMAL) || associated_internal_fn(gimple_call_fndecl(statement)) != IFN_COPYSIGN)
        return NULL;
    tree type = gimple_call_return_type(as_a<gcall *>(statement));
    if (direct_internal_fn_supported_p(IFN_COPYSIGN, type, OPTIMIZE_FOR_BOTH))
        return NULL;
    return TYPE_PRECISION(type) == 32 ? "copysignf" : TYPE_PRECISION(type) == 64 ? "copysign" : "copysignl";
}

bool is_narrow_integer(tree value) {
    return value && TREE_CODE(value) == SSA_NAME && TREE_CODE(TREE_TYPE(value)) == INTEGER_TYPE &&
           TYPE_PRECISION(TREE_TYPE(value)) < 32;
}

vec<tree, va_gc> *create_operands(const char *constraint, tree value) {
    vec<tree, va_gc> *operands = NULL;
    tree text = build_string(strlen(constraint) + 1, constraint);
    vec_safe_push(operands, build_tree_list(build_tree_list(NULL_TREE, text), value));
    return operands;
}

// Creates `asm("" : "=r"(result) : "0"(source))`. gcc extends such an output by its type.
gasm *create_extension(tree result, tree source) {
    gasm *statement = gimple_build_asm_vec("", create_operands("0", source), create_operands("=r", result), NULL, NULL);
    SSA_NAME_DEF_STMT(result) = statement;
    return statement;
}

void extend_parameter(function *body, tree source) {
    tree result = copy_ssa_name(source);
    SSA_NAME_OCCURS_IN_ABNORMAL_PHI(result) = SSA_NAME_OCCURS_IN_ABNORMAL_PHI(source);
    // replace_uses_by() would fold the statements, for which `result` needs its definition.
    imm_use_iterator uses;
    gimple *statement;
    use_operand_p use;
    FOR_EACH_IMM_USE_STMT(statement, uses, source)
        FOR_EACH_IMM_USE_ON_STMT(use, uses)
            SET_USE(use, result);
    gsi_insert_on_edge(single_succ_edge(ENTRY_BLOCK_PTR_FOR_FN(body)), create_extension(result, source));
}

void extend_result(gimple_stmt_iterator position) {
    gimple *call = gsi_stmt(position);
    tree result = gimple_call_lhs(call), source = make_ssa_name(TREE_TYPE(result), call);
    gimple_call_set_lhs(call, source);
    update_stmt(call);
    gasm *extension = create_extension(result, source);
    if (stmt_ends_bb_p(call))
        gsi_insert_on_edge(find_fallthru_edge(gimple_bb(call)->succs), extension);
    else
        gsi_insert_after(&position, extension, GSI_SAME_STMT);
}

} // namespace

// Appends to `prefix` what precedes `call`. Returns false on an error.
bool prepare_call(tree call, gimple_seq *prefix) {
    check_nan_sign(call, prefix);
    return !depends_on_argument_order(call) || evaluate_in_reverse(call, prefix);
}

// gcc copies the sign of a 128-bit real, and on machine version 1 of any, with integer instructions, which rewrite.awk
// cannot recognize. This calls the library's function instead, which copysign.c checks.
void check_wide_sign_copies(function *body) {
    if (allows_nan)
        return;
    basic_block block;
    FOR_EACH_BB_FN(block, body)
        for (gimple_stmt_iterator position = gsi_start_bb(block); !gsi_end_p(position); gsi_next(&position)) {
            gimple *call = gsi_stmt(position);
            if (const char *name = find_software_copysign(call)) {
                tree callee = declare_function(name, gimple_call_fntype(call));
                TREE_READONLY(callee) = true;
                gimple_call_set_fndecl(call, callee);
                update_stmt(call);
            }
        }
}

// On RISC-V, the receiver of an 8-bit or 16-bit value trusts the sender's extension, although Fortran, C and the libraries
// disagree on its signedness. This makes the receiver extend it again, as on x86-64.
void extend_narrow_values(function *body) {
    for (tree parameter = DECL_ARGUMENTS(body->decl); parameter; parameter = DECL_CHAIN(parameter))
        if (is_narrow_integer(ssa_default_def(body, parameter)))
            extend_parameter(body, ssa_default_def(body, parameter));
    basic_block block;
    FOR_EACH_BB_FN(block, body)
        for (gimple_stmt_iterator position = gsi_start_bb(block); !gsi_end_p(position); gsi_next(&position)) {
            gcall *call = dyn_cast<gcall *>(gsi_stmt(position));
            if (call && !gimple_call_internal_p(call) && is_narrow_integer(gimple_call_lhs(call)))
                extend_result(position);
        }
    gsi_commit_edge_inserts();
}
