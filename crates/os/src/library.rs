//! C libraries that are loaded only when a job needs them, so that Shoal neither builds against them nor requires them.

/// Declares a struct of a library's functions, and its `load`. The library is never unloaded.
macro_rules! functions {
    ($name:ident { $(fn $function:ident($($parameter:ty),*) $(-> $result:ty)?;)* }) => {
        #[allow(non_snake_case, reason = "the names are the library's")]
        #[derive(Clone, Copy)]
        struct $name {
            $($function: unsafe extern "C" fn($($parameter),*) $(-> $result)?,)*
        }

        impl $name {
            /// # Safety
            /// The file must be the library whose functions these are.
            unsafe fn load(file: &std::path::Path) -> std::io::Result<Self> {
                // SAFETY: the caller's promise.
                unsafe {
                    let library = libloading::Library::new(file).map_err(std::io::Error::other)?;
                    let library = std::mem::ManuallyDrop::new(library);
                    Ok(Self {
                        $($function: *library.get(stringify!($function).as_bytes()).map_err(std::io::Error::other)?,)*
                    })
                }
            }
        }
    };
}

pub(crate) use functions;
