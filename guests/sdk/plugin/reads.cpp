// Fails a job that uses bytes past the end of the data file, where the machine and the runtime cannot see it.
#include "plugin.h"

#include "../gerdt_machine.h"

namespace {

// Marks the function type of a call statement whose result the source discards. Copies of the statement keep it.
const char DISCARDED_ATTRIBUTE[] = "gerdt discarded";

// Whether the build links absent_bytes.c, which needs the runtime that machine version 1 lacks.
const bool checks_reads = getenv("GERDT_CHECKS_READS") && *getenv("GERDT_CHECKS_READS");
// The logarithm of the checked bytes after the data file: a page, or on version 1, which never traps there, the file's maximum size.
const int checked_range_shift = checks_reads ? 12 : exact_log2(GERDT_MAX_DATA_BYTES);
// Whether this translation unit obtains a pointer to the data file, or may receive one.
bool maps_data = getenv("GERDT_MAPS_DATA");
// Whether it can notice a short read without the read's result.
bool queries_file_position;

bool is_listed(const char *name, std::initializer_list<const char *> names) {
    for (const char *listed_name : names)
        if (!strcmp(name, listed_name))
            return true;
    return false;
}

// Returns the linker's name of the external `function`, which `asm` or Fortran's `bind` may have set.
const char *get_symbol(tree function) {
    const char *symbol = IDENTIFIER_POINTER(DECL_ASSEMBLER_NAME(function));
    return symbol + (*symbol == '*');
}

// Returns the standard name of the C library's function that `statement` reads with, if any.
const char *find_read_function(gimple *statement) {
    tree callee = is_gimple_call(statement) ? gimple_call_fndecl(statement) : NULL_TREE;
    if (!callee || !DECL_EXTERNAL(callee) || !in_system_header_at(DECL_SOURCE_LOCATION(callee)))
        return NULL;
    const char *symbol = get_symbol(callee);
    return is_listed(symbol, {"fscanf", "__isoc99_fscanf", "__isoc23_fscanf"}) ? "fscanf"
           : is_listed(symbol, {"pread", "pread64"})                           ? "pread"
           : is_listed(symbol, {"fgets", "fread", "read"})                     ? symbol
                                                                               : NULL;
}

bool is_real(tree type) { return FLOAT_TYPE_P(type); }
bool is_byte(tree type) { return INTEGRAL_TYPE_P(type) && TYPE_PRECISION(type) <= 8; }
bool is_wide_number(tree type) { return is_real(type) || (INTEGRAL_TYPE_P(type) && !is_byte(type)); }

// Whether `type`, or any element or field in it, satisfies `predicate`.
bool contains_type(tree type, bool (*predicate)(tree)) {
    type = strip_array_types(type);
    for (tree field = RECORD_OR_UNION_TYPE_P(type) ? TYPE_FIELDS(type) : NULL_TREE; field; field = DECL_CHAIN(field))
        if (TREE_CODE(field) == FIELD_DECL && contains_type(TREE_TYPE(field), predicate))
            return true;
    return predicate(type);
}

// Whether `buffer` is the expression `header + 1`, where `header` points to the record `type`.
bool follows_header(tree buffer, tree type) {
    if (!RECORD_OR_UNION_TYPE_P(type) || TREE_CODE(buffer) != SSA_NAME || SSA_NAME_VAR(buffer))
        return false;
    gassign *definition = dyn_cast<gassign *>(SSA_NAME_DEF_STMT(buffer));
    return definition && gimple_assign_rhs_code(definition) == POINTER_PLUS_EXPR &&
           tree_int_cst_equal(gimple_assign_rhs2(definition), TYPE_SIZE_UNIT(type));
}

// Whether each element of the `call` of fread is a value of `type`, or an array of them. One record may hold a text in its bytes.
bool reads_whole_values(gimple *call, tree type) {
    tree element_bytes = gimple_call_arg(call, 1), value_bytes = TYPE_SIZE_UNIT(type);
    bool has_bytes = contains_type(type, is_byte);
    if (tree_int_cst_equal(element_bytes, value_bytes))
        return !(has_bytes && integer_onep(gimple_call_arg(call, 2)));
    if (follows_header(gimple_call_arg(call, 0), type))
        return false;
    return TREE_CODE(element_bytes) == INTEGER_CST ? multiple_of_p(sizetype, element_bytes, value_bytes) : !has_bytes;
}

// Returns the prefix of the function in absent_bytes.c that replaces the `call` of the read function `name`.
const char *select_read_prefix(gimple *call, const char *name) {
    if (!is_listed(name, {"fread", "read", "pread"}))
        return "gerdt_checked_";
    bool is_fread = !strcmp(name, "fread");
    tree buffer = gimple_call_arg(call, is_fread ? 0 : 1);
    tree type = POINTER_TYPE_P(TREE_TYPE(buffer)) ? strip_array_types(TREE_TYPE(TREE_TYPE(buffer))) : void_type_node;
    if (is_fread && VOID_TYPE_P(type))
        return "gerdt_checked_untyped_";
    if (is_fread && contains_type(type, is_wide_number) && reads_whole_values(call, type))
        return "gerdt_checked_binary_";
    // gcc has removed casts of pointers, so `type` may only align a text, or be the header before one.
    bool holds_reals = contains_type(type, is_real) && !contains_type(type, is_byte) && !follows_header(buffer, type);
    return holds_reals ? "gerdt_checked_utf8_" : "gerdt_checked_";
}

tree match_operand(tree *operand, int *, void *value) { return *operand == value ? *operand : NULL_TREE; }

// An OpenMP statement holds its loop bounds and clauses outside its operands.
bool is_used_by_openmp(gimple *statement, tree value) {
    walk_stmt_info state = {};
    state.info = value;
    walk_tree_fn match_value = [](tree *operand, int *, void *state) {
        return match_operand(operand, NULL, static_cast<walk_stmt_info *>(state)->info);
    };
    return is_gimple_omp(statement) && walk_gimple_op(statement, match_value, &state);
}

// Whether a statement of `body` uses `value`, other than to copy it through `max_copy_count` variables to an unused one.
bool is_used(gimple_seq body, tree value, int max_copy_count = 2) {
    if (!value)
        return false;
    if (max_copy_count < 0 || !is_gimple_reg(value))
        return true;
    for (gimple *statement = body; statement; statement = statement->next) {
        if (is_used_by_openmp(statement, value))
            return true;
        tree result = gimple_get_lhs(statement);
        bool is_copy = gimple_assign_single_p(statement) || gimple_assign_cast_p(statement);
        for (unsigned index = result == value; !is_gimple_debug(statement) && index < gimple_num_ops(statement); index++)
            if (walk_tree(gimple_op_ptr(statement, index), match_operand, value, NULL) &&
                (!is_copy || is_used(body, result, max_copy_count - 1)))
                return true;
    }
    return false;
}

tree declare_data_end() {
    tree name = get_identifier("gerdt_data_end");
    if (varpool_node *node = varpool_node::get_for_asmname(name))
        return node->decl;
    tree declaration = build_decl(BUILTINS_LOCATION, VAR_DECL, name, sizetype);
    TREE_PUBLIC(declaration) = DECL_EXTERNAL(declaration) = DECL_ARTIFICIAL(declaration) = true;
    SET_DECL_ASSEMBLER_NAME(declaration, name);
    return varpool_node::get_create(declaration)->decl;
}

// A read of `byte_count` bytes at `address`, by `statement`.
struct Load {
    gimple *statement;
    tree address, byte_count;
};

bool may_point_to_data(tree pointer) {
    // Besides the data file, gerdt.h has the fixed addresses of the input and of the result.
    if (tree_fits_shwi_p(pointer))
        return tree_to_shwi(pointer) != GERDT_INPUT_ADDRESS && tree_to_shwi(pointer) != GERDT_RESULT_ADDRESS;
    if (TREE_CODE(pointer) == ADDR_EXPR)
        return TREE_CODE(get_base_address(TREE_OPERAND(pointer, 0))) == MEM_REF;
    gassign *definition = TREE_CODE(pointer) == SSA_NAME ? dyn_cast<gassign *>(SSA_NAME_DEF_STMT(pointer)) : NULL;
    if (definition && gimple_assign_rhs_code(definition) == POINTER_PLUS_EXPR && !may_point_to_data(gimple_assign_rhs1(definition)))
        return false;
    ptr_info_def *targets = TREE_CODE(pointer) == SSA_NAME ? SSA_NAME_PTR_INFO(pointer) : NULL;
    return !targets || targets->pt.anything || targets->pt.nonlocal || targets->pt.escaped;
}

bool record_load(gimple *statement, tree base, tree reference, void *loads) {
    if ((TREE_CODE(base) != MEM_REF && TREE_CODE(base) != TARGET_MEM_REF) || !may_point_to_data(TREE_OPERAND(base, 0)))
        return false;
    poly_int64 bit_offset, bit_count;
    tree byte_offset;
    machine_mode mode;
    int is_unsigned, is_reversed, is_volatile = 0;
    base = get_inner_reference(reference, &bit_count, &bit_offset, &byte_offset, &mode, &is_unsigned, &is_reversed, &is_volatile);
    long first_byte = bit_offset.to_constant() >> 3, end_byte = (bit_offset.to_constant() + bit_count.to_constant() + 7) >> 3;
    tree address = TREE_CODE(base) == MEM_REF ? build_fold_addr_expr(base) : tree_mem_ref_addr(ptr_type_node, base);
    address = fold_build_pointer_plus_hwi(byte_offset ? fold_build_pointer_plus(address, byte_offset) : address, first_byte);
    if (end_byte > first_byte)
        static_cast<vec<Load> *>(loads)->safe_push({statement, address, size_int(end_byte - first_byte)});
    return false;
}

void list_loads(gimple *statement, vec<Load> &loads) {
    if (!is_gimple_debug(statement))
        walk_stmt_load_store_ops(statement, &loads, record_load, NULL);
    for (built_in_function function : {BUILT_IN_MEMCPY, BUILT_IN_MEMMOVE, BUILT_IN_MEMPCPY, BUILT_IN_MEMCPY_CHK, BUILT_IN_MEMMOVE_CHK})
        if (gimple_call_builtin_p(statement, function) && may_point_to_data(gimple_call_arg(statement, 1)))
            loads.safe_push({statement, gimple_call_arg(statement, 1), gimple_call_arg(statement, 2)});
}

// Fails the job before `load` if it ends in the checked range after `data_end`.
void insert_check(const Load &load, tree data_end, tree fail_function) {
    // A byte load or a copy may include the zero that terminates a text.
    bool allows_terminator = integer_onep(load.byte_count) || gimple_call_builtin_p(load.statement, BUILT_IN_NORMAL);
    tree last_offset = size_binop(MINUS_EXPR, fold_convert(sizetype, load.byte_count), size_int(1 + allows_terminator));
    tree last_address = size_binop(PLUS_EXPR, fold_convert(sizetype, load.address), last_offset);
    gimple_stmt_iterator position = gsi_for_stmt(load.statement);
    tree distance = insert_value(position, size_binop(MINUS_EXPR, last_address, data_end));
    tree range_index = insert_value(position, size_binop(RSHIFT_EXPR, distance, size_int(checked_range_shift)));
    insert_failure_if_zero(position, range_index, fail_function);
}

} // namespace

void record_callee(tree call) {
    tree callee = get_callee_fndecl(call);
    const char *name = callee && DECL_NAME(callee) ? IDENTIFIER_POINTER(DECL_NAME(callee)) : "";
    maps_data |= !strcmp(name, "gerdt_get_data") || (*name && DECL_EXTERNAL(callee) && is_listed(get_symbol(callee), {"mmap", "mmap64"}));
    queries_file_position |= is_listed(name, {"feof", "feof_unlocked", "ftell", "ftello"});
}

// Tells compile.sh whether this translation unit's loads are checked.
void report_load_checks(void *, void *) {
    const char *directory = getenv("GERDT_REPORT_DIRECTORY");
    if (FILE *file = directory ? fopen(ACONCAT((directory, maps_data ? "/checked" : "/unchecked", NULL)), "w") : NULL)
        fclose(file);
}

// Page protection is too coarse for the rest of the data file's last page.
void check_data_loads(function *body) {
    if (!maps_data)
        return;
    auto_vec<Load> loads;
    basic_block block;
    FOR_EACH_BB_FN(block, body)
        for (gimple_stmt_iterator position = gsi_start_bb(block); !gsi_end_p(position); gsi_next(&position))
            list_loads(gsi_stmt(position), loads);
    if (loads.is_empty())
        return;
    tree fail_function = declare_function("gerdt_fail_absent_data", build_function_type_list(void_type_node, NULL_TREE));
    TREE_THIS_VOLATILE(fail_function) = true;
    gimple_stmt_iterator entry = gsi_start_bb(split_edge(single_succ_edge(ENTRY_BLOCK_PTR_FOR_FN(body))));
    tree data_end = force_gimple_operand_gsi(&entry, declare_data_end(), true, NULL_TREE, false, GSI_CONTINUE_LINKING);
    for (const Load &load : loads)
        insert_check(load, data_end, fail_function);
    mark_virtual_operands_for_renaming(body);
}

// Optimization removes a comparison that changes nothing, so this examines the statements before any.
void record_discarded_reads(function *body) {
    for (gimple *statement = body->gimple_body; statement; statement = statement->next)
        if (find_read_function(statement) && !is_used(body->gimple_body, gimple_call_lhs(statement))) {
            tree type = build_variant_type_copy(gimple_call_fntype(statement));
            TYPE_ATTRIBUTES(type) = tree_cons(get_identifier(DISCARDED_ATTRIBUTE), NULL_TREE, TYPE_ATTRIBUTES(type));
            gimple_call_set_fntype(as_a<gcall *>(statement), type);
        }
}

// Redirects each read whose result the model discards to the function of absent_bytes.c that checks it.
void check_discarded_reads(function *body) {
    if (!checks_reads || queries_file_position)
        return;
    basic_block block;
    FOR_EACH_BB_FN(block, body)
        for (gimple_stmt_iterator position = gsi_start_bb(block); !gsi_end_p(position); gsi_next(&position)) {
            gimple *call = gsi_stmt(position);
            const char *name = find_read_function(call);
            if (name && lookup_attribute(DISCARDED_ATTRIBUTE, TYPE_ATTRIBUTES(gimple_call_fntype(call)))) {
                const char *prefix = select_read_prefix(call, name);
                tree callee = declare_function(ACONCAT((prefix, name, NULL)), gimple_call_fntype(call));
                TREE_NOTHROW(callee) = TREE_NOTHROW(gimple_call_fndecl(call));
                gimple_call_set_fndecl(call, callee);
                update_stmt(call);
            }
        }
}
