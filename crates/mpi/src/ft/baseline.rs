//! What the process had when it entered the resilient loop. A survivor goes back to that, and so begins each pass as a spare does.

use std::ffi::{OsStr, c_int};

use shoal::raw::{self, Action};
use shoal_os::bookmarks::Bookmarks;
use shoal_os::fortran_units::{Connection, Units};
use shoal_os::{Region, files};

use crate::abi::*;
use crate::error::{Error, Result, fail};
use crate::p2p::{buffered, matched};
use crate::{comm, io, request, rma};

pub struct Baseline {
    pub requests: Vec<Request>,
    /// Those of the last pass.
    members: std::sync::Arc<raw::Group>,
    files: Vec<File>,
    windows: Vec<Win>,
    buffer: buffered::Attachment,
    pub bookmarks: Bookmarks,
    units: Vec<Connection>,
    /// The Fortran units that a recovery has closed.
    closed_units: Vec<c_int>,
    /// The passes' frames lie below it.
    stack_top: usize,
}

fn of_system(cause: std::io::Error) -> Error {
    Error::new(ERR_IO, cause)
}

/// The communicators that no fault revokes. Libraries keep them in attributes of `MPI_COMM_SELF`, so they outlive their pass.
fn comms_of_one() -> Vec<Comm> {
    let mut comms = comm::COMMS.handles_but(&[]);
    comms.retain(|&handle| comm::get(handle).is_ok_and(|comm| comm.group().size() == 1));
    comms
}

impl Baseline {
    /// Refuses what a recovery could not carry over.
    pub fn take() -> Result<Self> {
        if request::is_any_shared() || !comm::COMMS.handles_but(&comms_of_one()).is_empty() {
            fail!(
                ERR_ARG,
                "a request or a communicator from before the resilient loop involves other ranks, and could not outlive a fault; make it inside"
            );
        }
        Ok(Self {
            requests: request::REQUESTS.handles_but(&[]),
            members: comm::get(COMM_WORLD)?.group().clone(),
            files: io::FILES.handles_but(&[]),
            windows: rma::WINDOWS.handles_but(&[]),
            buffer: buffered::Attachment::now(),
            units: Units::find().map_or(Ok(Vec::new()), Units::connections).map_err(of_system)?,
            bookmarks: Bookmarks::take().map_err(of_system)?,
            closed_units: Vec::new(),
            stack_top: std::ptr::from_ref(std::hint::black_box(&Vec::<u8>::new())).addr(),
        })
    }

    /// Frees the communicators of a pass that has met a fault. An agreement on one would wait for this rank, revoked or not.
    pub fn leave_pass(&self) {
        request::free_all_but(&self.requests);
        comm::COMMS.remove_all_but(&comms_of_one());
        comm::replace_world(None);
    }

    /// Undoes what any failed pass has left, and makes `world` the program's. It returns once all ranks have, so that no
    /// old write lands among the new. Files in a folder with the name `spared` are the loop's own.
    ///
    /// No callback of the program's is run, since its state may have been on the stack.
    pub fn begin_pass(
        &mut self,
        world: raw::Comm,
        is_first: bool,
        checkpoint: u64,
        spared: &OsStr,
    ) -> Result {
        io::rollback::finish_calls();
        request::free_all_but(&self.requests);
        rma::WINDOWS.remove_all_but(&self.windows);
        comm::COMMS.remove_all_but(&comms_of_one());
        if !is_first {
            matched::MESSAGES.remove_all_but(&[]);
            discard_own_messages();
            self.buffer.restore();
        }
        comm::group::put_spares_in(&self.members, world.group())?;
        self.members = world.group().clone();
        comm::replace_world(Some(world));
        if !is_first {
            self.write_out_and_close(spared).map_err(of_system)?;
            self.bookmarks.park_moved(checkpoint, spared).map_err(of_system)?;
        }
        io::rollback::abandon_all_but(&self.files)?;
        comm::get(COMM_WORLD)?.run(Action::BARRIER)?;
        io::rollback::forget_abandoned();
        Ok(())
    }

    /// Text that stayed in a buffer would be written at exit, and a unit that stayed connected would keep its position.
    fn write_out_and_close(&mut self, spared: &OsStr) -> std::io::Result<()> {
        let Some(units) = Units::find() else { return files::sync_after_a_jump(spared, self.stack_top) };
        units.check_unlocked(spared)?;
        files::sync_after_a_jump(spared, self.stack_top)?;
        self.closed_units.extend(units.close_all_but(&self.units, spared)?);
        self.closed_units.sort_unstable();
        self.closed_units.dedup();
        Ok(())
    }

    /// Fails if anything that the pass has written has missed its file, or if it has read from no known place.
    pub fn check_files(&self, spared: &OsStr) -> Result {
        self.bookmarks.check_unread(spared).map_err(of_system)?;
        let is_astray = |&&unit: &&c_int| Units::find().is_some_and(|units| units.has_default_file(unit));
        if let Some(unit) = self.closed_units.iter().find(is_astray) {
            fail!(
                ERR_IO,
                "a recovery has closed unit {unit}, and the program went on to use it as fort.{unit}; open it in every pass"
            );
        }
        io::rollback::check_written()
    }
}

/// A communicator of one is not revoked, so the next pass could otherwise receive what the last has sent.
fn discard_own_messages() {
    for comm in comms_of_one().into_iter().chain([COMM_SELF]).flat_map(comm::get) {
        while let Ok(Some(_)) = comm.try_probe(None, None) {
            let _ = comm.run(Action::Receive { from: None, tag: None, space: Region::default() });
        }
    }
}
