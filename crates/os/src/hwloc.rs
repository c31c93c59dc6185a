//! A machine's sockets, caches and cores, as hwloc 2 describes them.

use std::ffi::{CStr, c_char, c_int, c_uint, c_void};
use std::path::Path;
use std::{io, iter, ptr};

/// The start of `struct hwloc_obj`, which is fixed for this name of the library.
#[repr(C)]
struct Object {
    before_cpuset: [usize; 23],
    cpuset: *const c_void,
}

crate::library::functions!(Functions {
    fn hwloc_topology_init(*mut *mut c_void) -> c_int;
    fn hwloc_topology_load(*mut c_void) -> c_int;
    fn hwloc_topology_destroy(*mut c_void);
    fn hwloc_topology_is_thissystem(*mut c_void) -> c_int;
    fn hwloc_type_sscanf_as_depth(*const c_char, *mut c_int, *mut c_void, *mut c_int) -> c_int;
    fn hwloc_get_obj_by_depth(*mut c_void, c_int, c_uint) -> *const Object;
    fn hwloc_bitmap_next(*const c_void, c_int) -> c_int;
});

/// This machine, or the one that `HWLOC_SYNTHETIC` or `HWLOC_XMLFILE` describes.
pub struct Topology {
    functions: Functions,
    handle: *mut c_void,
}

impl Topology {
    /// Loads the library, and has it examine the machine.
    pub fn load() -> io::Result<Self> {
        // SAFETY: the declarations follow hwloc.h, and the handle is used only once it has been made.
        unsafe {
            let (functions, mut handle) = (Functions::load(Path::new("libhwloc.so.15"))?, ptr::null_mut());
            let check = |status| if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) };
            check((functions.hwloc_topology_init)(&mut handle))?;
            let topology = Self { functions, handle };
            check((functions.hwloc_topology_load)(handle)).map(|()| topology)
        }
    }

    /// Whether its processors are those that this process runs on.
    pub fn is_this_machine(&self) -> bool {
        // SAFETY: the topology is loaded.
        unsafe { (self.functions.hwloc_topology_is_thissystem)(self.handle) != 0 }
    }

    /// The processors of each object of a type such as `core` or `l3cache`, by the kernel's numbers. Near objects are adjacent.
    pub fn objects(&self, kind: &CStr) -> Vec<Vec<usize>> {
        let (Self { functions, handle }, mut depth) = (self, 0);
        // SAFETY: the topology is loaded, and owns its objects and their sets. A depth that it lacks has no objects.
        unsafe {
            if (functions.hwloc_type_sscanf_as_depth)(kind.as_ptr(), ptr::null_mut(), *handle, &mut depth)
                != 0
            {
                return Vec::new();
            }
            let processors = |object: &Object| {
                let next = |&last: &c_int| {
                    Some((functions.hwloc_bitmap_next)(object.cpuset, last)).filter(|&it| it >= 0)
                };
                iter::successors(next(&-1), next).map(|processor| processor as usize).collect()
            };
            let objects =
                (0..).map_while(|index| (functions.hwloc_get_obj_by_depth)(*handle, depth, index).as_ref());
            objects.filter(|object| !object.cpuset.is_null()).map(processors).collect()
        }
    }
}

impl Drop for Topology {
    fn drop(&mut self) {
        // SAFETY: nothing else has the handle.
        unsafe { (self.functions.hwloc_topology_destroy)(self.handle) }
    }
}
