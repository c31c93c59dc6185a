//! The control block, with each "process" a handle that maps the same file.

use std::os::fd::AsFd;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use rustix::fs::fstat;
use shoal_os::life;
use shoal_wire::limits::LEASE;

use super::arena::DoubleBuffer;
use super::block::{Block, HolderBuffers, Lease};

fn blocks<const COUNT: usize>(locals: usize) -> [Block; COUNT] {
    let first = Block::create(locals).unwrap();
    [(); COUNT].map(|()| Block::open(first.as_fd().try_clone_to_owned().unwrap()).unwrap())
}

/// Takes the lease from whoever has it.
fn seize<'a>(block: &'a Block, local: usize, buffers: &'a mut HolderBuffers) -> Option<(Lease<'a>, Vec<u8>)> {
    block.take_lease(block.lapsed_lease(Duration::MAX)?, Some(local), buffers).unwrap()
}

fn view(block: &Block) -> Vec<u8> {
    block.new_view(&mut 0).unwrap().unwrap_or_default()
}

#[test]
fn a_lease_lapses_when_its_holder_stops_beating_or_ends() {
    let ([block], mut buffers) = (blocks(2), HolderBuffers::default());
    let beat = Duration::from_secs(5);
    life::hold(&block.life(1), || {
        block.beat(1, beat);
        seize(&block, 1, &mut buffers).unwrap();
        assert!(block.lapsed_lease(beat + LEASE / 2).is_none());
        assert!(block.lapsed_lease(beat + LEASE).is_some());
    });
    assert!(block.lapsed_lease(beat).is_some());
}

#[test]
fn the_lease_grows_until_a_turn_is_committed() {
    let ([block], mut buffers) = (blocks(1), HolderBuffers::default());
    let beat = Duration::from_secs(5);
    life::hold(&block.life(0), || {
        block.beat(0, beat);
        seize(&block, 0, &mut buffers).unwrap();
        let (mut lease, _) = seize(&block, 0, &mut buffers).unwrap();
        assert!(block.lapsed_lease(beat + LEASE).is_none());
        assert!(lease.commit(Vec::new(), None).unwrap());
        assert!(block.lapsed_lease(beat + LEASE).is_some());
    });
}

#[test]
fn a_deposed_holder_changes_neither_state_nor_view() {
    let ([old, new], mut buffers) = (blocks(2), [(); 3].map(|()| HolderBuffers::default()));
    let [old_buffers, new_buffers, third_buffers] = &mut buffers;
    let (mut deposed, _) = seize(&old, 0, old_buffers).unwrap();
    // It is stopped between committing a view and publishing it.
    assert!(deposed.commit(b"ebb".to_vec(), Some(b"low")).unwrap());
    let (mut holder, saved) = seize(&new, 1, new_buffers).unwrap();
    assert_eq!((saved, view(&new)), (b"ebb".to_vec(), b"low".to_vec()));
    assert!(holder.commit(b"flood".to_vec(), Some(b"high")).unwrap());
    holder.publish_view();

    deposed.publish_view();
    for _ in 0..2 {
        assert!(!deposed.commit(b"stale".to_vec(), Some(b"stale")).unwrap());
    }
    assert_eq!(view(&old), b"high");
    assert_eq!(seize(&old, 0, third_buffers).unwrap().1, b"flood");
}

#[test]
fn holders_that_keep_deposing_each_other_lose_no_commit_and_tear_nothing() {
    const COMMITS: usize = 5000;
    // Every byte says how many commits there have been, and so does the length.
    let contents = |count: usize| [&count.to_ne_bytes()[..], &vec![count as u8; count * 37 % 3000]].concat();
    let count_in = |bytes: &[u8]| {
        let count = bytes.first_chunk().map_or(0, |count| usize::from_ne_bytes(*count));
        assert!(bytes.is_empty() || bytes == contents(count), "torn at {count}");
        count
    };
    let ([reader, holders @ ..], is_over) = (blocks::<4>(3), AtomicBool::new(false));
    let compete = |(local, block): (usize, &Block)| {
        let (mut buffers, mut commits) = (HolderBuffers::default(), 0);
        while commits < COMMITS {
            let Some((mut lease, saved)) = seize(block, local, &mut buffers) else { continue };
            let next = contents(count_in(&saved) + 1);
            commits += usize::from(lease.commit(next.clone(), Some(&next)).unwrap());
            lease.publish_view();
        }
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            let mut latest = 0;
            while !is_over.load(Relaxed) {
                assert!(std::mem::replace(&mut latest, count_in(&view(&reader))) <= latest);
            }
        });
        let threads: Vec<_> = holders.iter().enumerate().map(|it| scope.spawn(move || compete(it))).collect();
        let outcomes: Vec<_> = threads.into_iter().map(|thread| thread.join()).collect();
        is_over.store(true, Relaxed);
        assert!(outcomes.iter().all(Result::is_ok));
    });
    assert_eq!(count_in(&view(&reader)), holders.len() * COMMITS);
}

#[test]
fn a_large_report_and_state_pass_and_outlive_their_writer() {
    let ([writer, reader], mut buffers) = (blocks(2), [(); 2].map(|()| HolderBuffers::default()));
    let (report, state) = (vec![1; 4 << 20], vec![2; 8 << 20]);
    writer.publish_report(0, &mut DoubleBuffer::default(), &report).unwrap();
    assert!(seize(&writer, 0, &mut buffers[0]).unwrap().0.commit(state.clone(), Some(&state)).unwrap());
    drop(writer);
    let mut seen = 0;
    assert!(reader.new_report(0, &mut seen).unwrap() == Some(report));
    assert!(reader.new_report(0, &mut seen).unwrap().is_none());
    assert!(seize(&reader, 1, &mut buffers[1]).unwrap().1 == state && view(&reader) == state);
}

#[test]
fn a_process_with_small_reports_takes_under_a_kibibyte() {
    const LOCALS: usize = 2048;
    let [block] = blocks(LOCALS);
    for local in 0..LOCALS {
        let mut buffers = DoubleBuffer::default();
        for _ in 0..5 {
            block.publish_report(local, &mut buffers, &[0; 200]).unwrap();
        }
    }
    assert!(fstat(&block).unwrap().st_blocks as usize * 512 < LOCALS << 10);
}
