//! The tests of recall once more, on segments as they are built until `format-5` is on.

use super::fixture::ROTATION;
use crate::Rotation;

macro_rules! repeat {
    ($($module:ident::$test:ident,)*) => {$(
        #[test]
        fn $test() {
            ROTATION.set(Rotation::Mixing);
            super::$module::$test();
        }
    )*};
}

repeat! {
    crowded::recall_holds_when_the_least_estimates_are_only_the_luckiest,
    crowded::fewer_than_one_answer_in_a_hundred_lacks_half_of_its_rows_among_near_copies,
    exactness::an_approximate_search_of_few_rows_equals_brute_force_on_awkward_data,
    exactness::every_row_that_ties_with_the_last_is_returned,
    exactness::an_approximate_search_of_few_short_vectors_is_exact_too,
    large::recall_holds_across_large_segments,
    large::a_stray_row_is_found_by_its_own_vector_though_another_segment_is_full_of_its_neighbours,
    large::a_point_in_a_town_of_many_groups_is_found_by_its_own_vector,
    long::a_long_row_is_found_by_its_own_vector_among_near_copies,
    needles::rare_words_are_found,
    needles::every_row_is_found_by_its_own_vector,
    recall::recall_holds_on_overlapping_topics,
    recall::recall_holds_on_noise,
    recall::recall_holds_across_segments_of_very_different_sizes,
    recall::recall_holds_for_queries_unlike_the_stored_rows,
    rotation::recall_holds_on_joined_vectors_of_just_under_a_power_of_two,
    rotation::recall_holds_beside_one_near_row_when_the_others_are_almost_equally_far,
    uneven::recall_holds_when_every_passage_has_a_dozen_copies,
    uneven::recall_holds_when_some_passages_have_thousands_of_copies,
    uneven::a_row_that_was_indexed_among_an_import_on_another_subject_is_found_by_its_own_vector,
    uneven::recall_holds_for_points_that_are_closer_together_than_codes_can_tell,
    uneven::thousands_of_identical_rows_all_tie,
    uneven::recall_holds_far_from_tight_groups_of_very_different_sizes,
    uneven::a_point_in_a_town_is_found_by_its_own_vector,
}
