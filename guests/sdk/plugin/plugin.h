// The SDK's gcc plugin, for what no compiler option and no rewriting of the assembly can do.
#pragma once

// gcc's headers depend on this order.
#include "gcc-plugin.h"
#include "tree.h"
#include "fold-const.h"
#include "gimple.h"
#include "gimple-iterator.h"
#include "gimple-walk.h"
#include "gimplify.h"
#include "gimplify-me.h"
#include "stringpool.h"
#include "attribs.h"
#include "builtins.h"
#include "calls.h"
#include "cfgloop.h"
#include "cgraph.h"
#include "context.h"
#include "internal-fn.h"
#include "langhooks.h"
#include "ssa.h"
#include "tree-cfg.h"
#include "tree-dfa.h"
#include "tree-into-ssa.h"
#include "tree-pass.h"
#include "tree-ssa-address.h"

const bool allows_nan = getenv("GERDT_ALLOWS_NAN") && *getenv("GERDT_ALLOWS_NAN");

// plugin.cpp
tree declare_function(const char *name, tree type);
tree insert_value(gimple_stmt_iterator &position, tree expression);
void insert_failure_if_zero(gimple_stmt_iterator position, tree value, tree fail_function);

// calls.cpp
bool prepare_call(tree call, gimple_seq *prefix);
void check_wide_sign_copies(function *body);
void extend_narrow_values(function *body);

// casts.cpp
bool is_conversion_instruction(tree result, tree operand);
void check_cast(tree expression, gimple_seq *prefix);

// deferred_checks.cpp
void defer_premature_checks(function *body);

// packs.cpp
bool is_element_marker(gimple *statement);
void mark_packed_elements(function *body);

// reads.cpp
void record_callee(tree call);
void report_load_checks(void *event_data, void *user_data);
void check_data_loads(function *body);
void record_discarded_reads(function *body);
void check_discarded_reads(function *body);
