//! Calling the libraries that the program has brought.

/// Declares a struct of functions that the program may have loaded or linked in, and its `inside`. It loads nothing.
macro_rules! loaded_functions {
    ($name:ident { $(fn $function:ident($($parameter:ty),*) $(-> $result:ty)?;)* }) => {
        #[allow(non_snake_case, reason = "the names are the library's")]
        #[derive(Clone, Copy)]
        struct $name {
            $($function: unsafe extern "C" fn($($parameter),*) $(-> $result)?,)*
        }

        impl $name {
            /// `None` unless the object defines all of them.
            fn inside(object: &shoal_os::elf::Object) -> Option<Self> {
                Some(Self {
                    $($function: {
                        let address = object.function(shoal_os::elf::wanted!(stringify!($function)))?;
                        // SAFETY: the symbol is a function of this type.
                        unsafe { std::mem::transmute::<usize, unsafe extern "C" fn($($parameter),*) $(-> $result)?>(address) }
                    },)*
                })
            }
        }
    };
}

pub(crate) use loaded_functions;
