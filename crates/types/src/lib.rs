//! Identifiers, transactions, blocks, state records and their canonical encoding.
