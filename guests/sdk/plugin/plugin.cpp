#include "plugin.h"

#include "output.h"
#include "plugin-version.h"

int plugin_is_GPL_compatible;

namespace {

int (*gimplify_language_expression)(tree *, gimple_seq *, gimple_seq *);

// The language's hook runs first, and evaluates the arguments whose order its standard defines.
int gimplify_expression(tree *expression, gimple_seq *prefix, gimple_seq *suffix) {
    tree original = *expression;
    int status = gimplify_language_expression(expression, prefix, suffix);
    if ((status != GS_OK && status != GS_UNHANDLED) || *expression != original)
        return status;
    check_cast(original, prefix);
    if (TREE_CODE(original) != CALL_EXPR)
        return status;
    record_callee(original);
    return prepare_call(original, prefix) ? status : GS_ERROR;
}

// check_cast leaves Fortran's conversions to rewrite.awk, which cannot infer the language from every file name.
void emit_language_marker(void *, void *) {
    if (asm_out_file && lang_GNU_Fortran())
        fputs("# gerdt: Fortran\n", asm_out_file);
}

struct Pass : gimple_opt_pass {
    void (*process_body)(function *);

    Pass(void (*process_body)(function *), unsigned finish_flags)
        : gimple_opt_pass({GIMPLE_PASS, "*gerdt", OPTGROUP_NONE, TV_NONE, 0, 0, 0, 0, finish_flags}, g), process_body(process_body) {}

    unsigned execute(function *body) override {
        process_body(body);
        return 0;
    }
};

} // namespace

// Declares an external C function that is not a builtin.
tree declare_function(const char *name, tree type) {
    tree declaration = build_fn_decl(name, type);
    SET_DECL_ASSEMBLER_NAME(declaration, DECL_NAME(declaration));
    return declaration;
}

tree insert_value(gimple_stmt_iterator &position, tree expression) {
    return force_gimple_operand_gsi(&position, unshare_expr(expression), true, NULL_TREE, true, GSI_SAME_STMT);
}

// Inserts before `position` a call of `fail_function`, which does not return, under the condition that `value` is zero.
void insert_failure_if_zero(gimple_stmt_iterator position, tree value, tree fail_function) {
    free_dominance_info(CDI_DOMINATORS);
    gcond *condition = gimple_build_cond(EQ_EXPR, value, build_zero_cst(TREE_TYPE(value)), NULL_TREE, NULL_TREE);
    gsi_insert_before(&position, condition, GSI_SAME_STMT);

    basic_block block = gimple_bb(condition);
    edge success = split_block(block, condition);
    success->flags = EDGE_FALSE_VALUE;
    basic_block failure = create_empty_bb(block);
    add_bb_to_loop(failure, current_loops->tree_root);
    make_edge(block, failure, EDGE_TRUE_VALUE)->probability = profile_probability::never();
    failure->count = profile_count::zero();
    position = gsi_start_bb(failure);
    gsi_insert_after(&position, gimple_build_call(fail_function, 0), GSI_NEW_STMT);
}

int plugin_init(plugin_name_args *plugin, plugin_gcc_version *version) {
    if (strcmp(version->basever, gcc_version.basever))
        return 1;
    gimplify_language_expression = lang_hooks.gimplify_expr;
    lang_hooks.gimplify_expr = gimplify_expression;
    register_pass_info passes[] = {
        {new Pass(record_discarded_reads, 0), "cfg", 1, PASS_POS_INSERT_BEFORE},
        {new Pass(mark_packed_elements, 0), "cfg", 1, PASS_POS_INSERT_BEFORE},
        // Here every function's callees are recorded, and no wrapper of _FORTIFY_SOURCE is inlined yet.
        {new Pass(check_discarded_reads, TODO_update_ssa), "ssa", 1, PASS_POS_INSERT_AFTER},
        // These run after the optimizations, so that they prevent none.
        {new Pass(defer_premature_checks, TODO_update_ssa), "optimized", 1, PASS_POS_INSERT_BEFORE},
        {new Pass(extend_narrow_values, TODO_update_ssa), "optimized", 1, PASS_POS_INSERT_BEFORE},
        {new Pass(check_wide_sign_copies, TODO_update_ssa), "optimized", 1, PASS_POS_INSERT_BEFORE},
        {new Pass(check_data_loads, TODO_update_ssa), "optimized", 1, PASS_POS_INSERT_BEFORE},
    };
    for (register_pass_info &pass : passes)
        register_callback(plugin->base_name, PLUGIN_PASS_MANAGER_SETUP, NULL, &pass);
    register_callback(plugin->base_name, PLUGIN_FINISH_UNIT, report_load_checks, NULL);
    register_callback(plugin->base_name, PLUGIN_FINISH_UNIT, emit_language_marker, NULL);
    return 0;
}
