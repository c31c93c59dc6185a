//! Attributes, names, info objects, and the program's own error handlers and codes.

use crate::passes_on;

#[test]
fn only_a_duplicate_gets_attributes_and_the_latest_is_deleted_first() {
    passes_on("2,1", "block", "objects", "copies");
}

#[test]
fn a_failing_callback_stops_its_call_with_its_own_code() {
    passes_on("2,1", "block", "objects", "failing_callbacks");
}

#[test]
fn finalize_deletes_the_attributes_of_self_while_mpi_still_works() {
    passes_on("2,1", "block", "objects", "finalizing");
}

#[test]
fn a_handler_is_inherited_and_lasts_as_long_as_it_is_held() {
    passes_on("2,1", "block", "objects", "handlers");
}

#[test]
fn files_and_sessions_are_refused_through_their_own_handlers() {
    passes_on("2,1", "block", "objects", "unsupported_objects");
}

#[test]
fn an_info_can_be_made_before_init_and_read_into_short_strings() {
    passes_on("2,1", "block", "objects", "infos");
}

#[test]
fn names_begin_as_the_headers_and_are_not_inherited() {
    passes_on("2,1", "block", "objects", "names");
}

#[test]
fn a_window_has_attributes_and_handlers_of_its_own_kind() {
    passes_on("2,1", "block", "objects", "windows");
}

#[test]
fn a_new_key_never_finds_the_attribute_of_a_freed_one() {
    passes_on("1x1", "block", "objects", "freed_key");
}
