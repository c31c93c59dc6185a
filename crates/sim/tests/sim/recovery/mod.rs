//! Agreeing, shrinking and rebuilding.

mod agree;
mod joining;
mod lasting_broken_link;
mod missed_news;
mod outages;
mod proposer_crash;
mod rebuilt_groups;

#[path = ""]
mod long {
    mod overlapping_groups;
    mod spares;
}
