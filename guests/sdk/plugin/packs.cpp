// gfortran stores pack's first argument in a temporary array before it evaluates the mask. An invalid element must fail
// the job only if the mask selects it, so packed_elements.c replaces it with a marker, and searches pack's result for that:
//
//     atmp.data[i] = value;          atmp.data[i] = gerdt_mark_element(value, is_valid);
//     pack(&result, &atmp, &mask);   pack(&result, &atmp, &mask); gerdt_check_elements(&result, sizeof value);
//
// `is_valid` starts as true, and deferred_checks.cpp adds the conditions.
#include "plugin.h"

namespace {

bool is_call_of(gimple *statement, const char *name) {
    tree callee = is_gimple_call(statement) ? gimple_call_fndecl(statement) : NULL_TREE;
    return callee && DECL_NAME(callee) && id_equal(DECL_NAME(callee), name);
}

// Returns the descriptor of the temporary array in which `statement` stores a computed number of at most 8 bytes, if any.
tree find_written_temporary(gimple *statement) {
    if (!gimple_assign_single_p(statement) || TREE_CODE(gimple_assign_lhs(statement)) != ARRAY_REF ||
        !is_gimple_reg(gimple_assign_rhs1(statement)))
        return NULL_TREE;
    tree type = TREE_TYPE(gimple_assign_lhs(statement)), base = TREE_OPERAND(gimple_assign_lhs(statement), 0);
    if ((!SCALAR_FLOAT_TYPE_P(type) && TREE_CODE(type) != INTEGER_TYPE) || TYPE_PRECISION(type) > 64 ||
        TREE_CODE(base) != MEM_REF || TREE_CODE(TREE_OPERAND(base, 0)) != SSA_NAME)
        return NULL_TREE;
    gimple *load = SSA_NAME_DEF_STMT(TREE_OPERAND(base, 0));
    tree descriptor = gimple_assign_single_p(load) ? get_base_address(gimple_assign_rhs1(load)) : NULL_TREE;
    bool is_temporary = descriptor && VAR_P(descriptor) && DECL_NAME(descriptor) && startswith(IDENTIFIER_POINTER(DECL_NAME(descriptor)), "atmp.");
    return is_temporary ? descriptor : NULL_TREE;
}

// Returns the descriptor of the array that `call` packs, if known. gfortran saves its address in an unnamed variable.
tree find_source_descriptor(gimple *call, gimple_seq body) {
    tree address = gimple_call_arg(call, 1);
    for (gimple *statement = body; statement != call && VAR_P(address) && !DECL_NAME(address); statement = statement->next)
        if (gimple_assign_single_p(statement) && gimple_assign_lhs(statement) == address)
            address = gimple_assign_rhs1(statement);
    return TREE_CODE(address) == ADDR_EXPR ? TREE_OPERAND(address, 0) : NULL_TREE;
}

void insert_element_marker(gimple *store, gimple_seq *body) {
    tree type = TREE_TYPE(gimple_assign_lhs(store)), bits_type = build_nonstandard_integer_type(TYPE_PRECISION(type), true);
    gimple_stmt_iterator position = gsi_for_stmt(store, body);
    auto insert_conversion = [&](tree_code code, tree result_type, tree value) {
        tree result = make_ssa_name(result_type);
        gsi_insert_before(&position, gimple_build_assign(result, build1(code, result_type, value)), GSI_SAME_STMT);
        return result;
    };
    tree bits = insert_conversion(NOP_EXPR, sizetype, insert_conversion(VIEW_CONVERT_EXPR, bits_type, gimple_assign_rhs1(store)));
    tree callee = declare_function("gerdt_mark_element", build_function_type_list(sizetype, sizetype, boolean_type_node, NULL_TREE));
    gcall *call = gimple_build_call(callee, 2, bits, boolean_true_node);
    gimple_call_set_lhs(call, make_ssa_name(sizetype));
    gsi_insert_before(&position, call, GSI_SAME_STMT);
    gimple_assign_set_rhs1(store, insert_conversion(VIEW_CONVERT_EXPR, type, insert_conversion(NOP_EXPR, bits_type, gimple_call_lhs(call))));
}

} // namespace

bool is_element_marker(gimple *statement) { return is_call_of(statement, "gerdt_mark_element"); }

void mark_packed_elements(function *body) {
    for (gimple_stmt_iterator position = gsi_start(body->gimple_body); !gsi_end_p(position); gsi_next(&position)) {
        gimple *call = gsi_stmt(position);
        bool is_pack = is_call_of(call, "_gfortran_pack") || is_call_of(call, "_gfortran_pack_s");
        tree source = is_pack ? find_source_descriptor(call, body->gimple_body) : NULL_TREE;
        if (!source)
            continue;
        tree element_bytes = NULL_TREE;
        for (gimple *statement = body->gimple_body; statement != call; statement = statement->next)
            if (find_written_temporary(statement) == source) {
                element_bytes = TYPE_SIZE_UNIT(TREE_TYPE(gimple_assign_lhs(statement)));
                insert_element_marker(statement, &body->gimple_body);
            }
        if (!element_bytes)
            continue;
        tree callee = declare_function("gerdt_check_elements", build_function_type_list(void_type_node, ptr_type_node, sizetype, NULL_TREE));
        gsi_insert_after(&position, gimple_build_call(callee, 2, unshare_expr(gimple_call_arg(call, 0)), element_bytes), GSI_NEW_STMT);
    }
}
