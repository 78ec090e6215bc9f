#include "plugin.h"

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

const pass_data PASS_DATA = {GIMPLE_PASS, "gerdt", OPTGROUP_NONE, TV_NONE, PROP_ssa | PROP_cfg, 0, 0, 0, TODO_update_ssa};

// Runs after the optimizations, so that it prevents none.
struct FinalPass : gimple_opt_pass {
    FinalPass() : gimple_opt_pass(PASS_DATA, g) {}

    unsigned execute(function *body) override {
        extend_narrow_values(body);
        check_discarded_reads(body);
        check_data_loads(body);
        return 0;
    }
};

} // namespace

int plugin_init(plugin_name_args *plugin, plugin_gcc_version *version) {
    if (strcmp(version->basever, gcc_version.basever))
        return 1;
    gimplify_language_expression = lang_hooks.gimplify_expr;
    lang_hooks.gimplify_expr = gimplify_expression;
    register_pass_info pass = {new FinalPass, "optimized", 1, PASS_POS_INSERT_BEFORE};
    register_callback(plugin->base_name, PLUGIN_PASS_MANAGER_SETUP, NULL, &pass);
    return 0;
}
