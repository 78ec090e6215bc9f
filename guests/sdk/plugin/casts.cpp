// Fails a job that converts a floating-point value that the integer type cannot hold.
// -fsanitize=float-cast-overflow inserts the same check, but makes gcc evaluate the cast before the other operand.
#include "plugin.h"

#include "ubsan.h"

namespace {

// Returns the operand that `expression` converts to an integer, if any. The front end folds (long)floor(x) to lfloor(x).
tree *find_converted_operand(tree expression) {
    if (TREE_CODE(expression) == FIX_TRUNC_EXPR)
        return &TREE_OPERAND(expression, 0);
    tree callee = TREE_CODE(expression) == CALL_EXPR ? get_callee_fndecl(expression) : NULL_TREE;
    switch (callee && fndecl_built_in_p(callee, BUILT_IN_NORMAL) ? DECL_FUNCTION_CODE(callee) : BUILT_IN_NONE) {
    CASE_FLT_FN(BUILT_IN_ICEIL): CASE_FLT_FN(BUILT_IN_LCEIL): CASE_FLT_FN(BUILT_IN_LLCEIL):
    CASE_FLT_FN(BUILT_IN_IFLOOR): CASE_FLT_FN(BUILT_IN_LFLOOR): CASE_FLT_FN(BUILT_IN_LLFLOOR):
        return &CALL_EXPR_ARG(expression, 0);
    default:
        return NULL;
    }
}

} // namespace

bool is_conversion_instruction(tree result, tree operand) {
    return TYPE_PRECISION(TREE_TYPE(operand)) <= 64 && TYPE_PRECISION(TREE_TYPE(result)) <= 64;
}

// Appends to `prefix` the check of `expression`, if it is such a conversion.
void check_cast(tree expression, gimple_seq *prefix) {
    tree *operand = find_converted_operand(expression);
    // Later passes gimplify too, and cannot take a branch.
    if (!operand || !SCALAR_FLOAT_TYPE_P(TREE_TYPE(*operand)) || (cfun->curr_properties & PROP_gimple_any))
        return;
    // rewrite.awk and deferred_checks.cpp check Fortran's conversions, after they have moved below the mask of a merge.
    if (lang_GNU_Fortran() && (TREE_CODE(expression) == FIX_TRUNC_EXPR || is_conversion_instruction(expression, *operand)))
        return;
    *operand = get_initialized_tmp_var(*operand, prefix, NULL, false);
    if (tree check = ubsan_instrument_float_cast(input_location, TREE_TYPE(expression), *operand))
        gimplify_and_add(check, prefix);
}
