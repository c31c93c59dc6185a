//! A parallel HDF5 file has many writers, and so no [undo log](super::undo). To add to a compressed chunk, HDF5 writes all of it
//! again and frees its old room, so a kill can then damage the records that a commit has covered.

use std::ffi::{c_int, c_void};
use std::ptr;

use super::loaded::loaded_functions;

pub const ADVICE: &str = "it is parallel HDF5 with compressed chunks of several records, which a kill can damage; \
     give those chunks a first dimension of 1, or do not compress them";

// Only a parallel build has the first.
loaded_functions!(pub ParallelHdf5 {
    fn H5Fget_mpi_atomicity(i64, *mut u32) -> c_int;
    fn H5Fget_intent(i64, *mut u32) -> c_int;
    fn H5Eget_auto2(i64, *mut *mut c_void, *mut *mut c_void) -> c_int;
    fn H5Eset_auto2(i64, *mut c_void, *mut c_void) -> c_int;
    fn H5Dget_create_plist(i64) -> i64;
    fn H5Dget_space(i64) -> i64;
    fn H5Pget_nfilters(i64) -> c_int;
    fn H5Pget_chunk(i64, c_int, *mut u64) -> c_int;
    fn H5Sget_simple_extent_dims(i64, *mut u64, *mut u64) -> c_int;
    fn H5Idec_ref(i64) -> c_int;
});

impl ParallelHdf5 {
    /// Whether `id` is a dataset of a parallel `file`, and its next record would go into a compressed chunk that has others.
    ///
    /// # Safety
    /// The calling thread must be one that may use the library now.
    pub unsafe fn may_tear(self, file: i64, id: i64) -> bool {
        const DEFAULT_STACK: i64 = 0;
        const READ_WRITE: u32 = 1;
        const UNLIMITED: u64 = u64::MAX;
        const MOST_DIMENSIONS: usize = 32;
        let (mut printer, mut context, mut intent) = (ptr::null_mut(), ptr::null_mut(), 0);
        let [mut chunk, mut size, mut most] = [[0; MOST_DIMENSIONS]; 3];
        // SAFETY: each call refuses an id of the wrong kind, and the arrays have room for any dataset.
        unsafe {
            // Those refusals would be printed.
            let is_silenced = (self.H5Eget_auto2)(DEFAULT_STACK, &mut printer, &mut context) >= 0
                && (self.H5Eset_auto2)(DEFAULT_STACK, ptr::null_mut(), ptr::null_mut()) >= 0;
            (self.H5Fget_intent)(file, &mut intent);
            if intent & READ_WRITE != 0 && (self.H5Fget_mpi_atomicity)(file, &mut 0) >= 0 {
                let (properties, space) = ((self.H5Dget_create_plist)(id), (self.H5Dget_space)(id));
                if (self.H5Pget_nfilters)(properties) > 0 {
                    (self.H5Pget_chunk)(properties, MOST_DIMENSIONS as c_int, chunk.as_mut_ptr());
                    (self.H5Sget_simple_extent_dims)(space, size.as_mut_ptr(), most.as_mut_ptr());
                }
                [properties, space].into_iter().for_each(|it| _ = (self.H5Idec_ref)(it));
            }
            if is_silenced {
                (self.H5Eset_auto2)(DEFAULT_STACK, printer, context);
            }
        }
        (0..MOST_DIMENSIONS).any(|axis| most[axis] == UNLIMITED && chunk[axis] > 1)
    }
}
