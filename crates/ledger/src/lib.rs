//! The settlement protocol as a pure state transition.
