//! Speaking to valgrind's memcheck, under which sites test their models.

/// Tells memcheck that all of `value` is initialised, padding included. Without valgrind it does nothing.
pub fn declare_initialised<T>(value: &T) {
    /// The number of memcheck's client request `MAKE_MEM_DEFINED`.
    const MAKE_DEFINED: usize = 0x4d43_0002;
    let address = std::ptr::from_ref(value).expose_provenance();
    request(&[MAKE_DEFINED, address, size_of::<T>(), 0, 0, 0]);
}

#[cfg(target_arch = "x86_64")]
fn request(arguments: &[usize; 6]) {
    // SAFETY: the rotations come to two whole turns and the exchange is of a register with itself, so on a processor only the
    // flags change. valgrind knows the sequence, reads the six words at `rax`, and answers in `rdx`.
    unsafe {
        std::arch::asm!(
            "rol rdi, 3", "rol rdi, 13", "rol rdi, 61", "rol rdi, 51", "xchg rbx, rbx",
            in("rax") arguments, inout("rdx") 0usize => _, options(nostack),
        );
    }
}

/// No false alarm is known on other processors.
#[cfg(not(target_arch = "x86_64"))]
fn request(_: &[usize; 6]) {}
