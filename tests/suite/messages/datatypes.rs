//! Derived datatypes, which every rank chooses for itself.

use shoal_tests::Program;

use crate::{passes_on, passes_on_every_shape};

#[test]
fn a_pair_is_a_struct_of_its_members() {
    passes_on("2,1", "block", "datatypes", "pairs");
}

#[test]
fn packed_data_is_the_data_of_a_message() {
    passes_on("1x1", "block", "datatypes", "packing");
}

#[test]
fn an_empty_buffer_needs_no_type() {
    passes_on("2,1", "block", "datatypes", "typeless");
}

#[test]
fn a_type_of_very_many_levels_can_be_sent_and_freed() {
    passes_on("1x2", "block", "datatypes", "deep 0");
}

#[test]
fn a_type_of_very_many_levels_can_be_converted_to_external32() {
    passes_on("1x1", "block", "datatypes", "deep 1");
}

mod long {
    use super::*;

    #[test]
    fn scattered_buffers_give_what_plain_ones_do_and_keep_their_gaps() {
        passes_on_every_shape("datatypes", "every_call 2000000");
    }

    #[test]
    fn every_algorithm_takes_scattered_buffers() {
        let by_copies = ["streamed", "scatter-allgather"]
            .map(|name| [1, 2].map(|copies| format!("{name}:copies={copies}")));
        let names = shoal_plan::ALGORITHMS.iter().map(|algorithm| algorithm.name().to_owned());
        for algorithm in names.chain(by_copies.into_iter().flatten()) {
            for layout in ["1x4", "3,1,2"] {
                let job = Program::test("datatypes").job("every_call 700000").layout(layout);
                job.env("SHOAL_ALGORITHM", &algorithm).run().assert_passed();
            }
        }
    }

    #[test]
    fn scattered_buffers_move_where_ranks_may_not_read_each_others_memory() {
        let job = Program::test("datatypes").job("every_call 2000000").layout("3,2");
        job.env("SHOAL_SINGLE_COPY", "off").run().assert_passed();
    }

    #[test]
    fn a_strided_buffer_is_not_packed_into_a_second_one() {
        passes_on("1x2", "block", "datatypes", "no_second_buffer");
        let job = || Program::test("datatypes").job("no_second_buffer").layout("2,1");
        job().run().assert_passed();
        for algorithm in ["ring", "flat"] {
            job().env("SHOAL_ALGORITHM", algorithm).run().assert_passed();
        }
    }
}
