# A library's constructor that called MPI could hang with another thread

No case. It was found by reading the code that hears of exits.

**How it showed.** One thread was in `dlopen`, in a constructor that called MPI. Another left its first request pending. Both hung.

**Cause.** The second thread registered a thread-local destructor, to hear of its exit. That takes the loader's lock, and it held the engine's.

**Fix.** It registers once it has released the engine.

**Test.** `a_librarys_constructor_may_call_mpi_while_another_thread_starts_its_first_request` in [requests_at_exit.rs](../../tests/suite/messages/requests_at_exit.rs) hangs without the fix.

**Cost.** None. That thread's call still waits for the constructor to return, as the first use of any C++ thread-local variable does.

**Attacked.** A second reader made the constructor wait for that thread. It [hangs](../../tests/known/constructor_waits_for_a_thread/README.md), as it did before the fix.

[Seals](seals.md) do not make the destructor needless. They keep wrong data from other ranks, but do not keep a receive from writing into freed memory.

**Two mends were weighed, and not built.** The destructor serves only exits that pass the library's `exit` by, as `errx` does, and there it makes the library's handler the newest.
- Standing in for `__cxa_atexit` and `on_exit` would keep it the newest without the loader's lock. But each static object of every C++ program would then add a second handler, which `dlclose` would have to remove without taking that for an exit.
  And the hang would stay wherever Shoal is loaded with `dlopen`.
- Another thread could try the lock first, with a time limit. A `dlopen` may begin just after that, so the hang would only become rare.

**A third was built as a prototype, and failed.** It found the loader's lock in glibc's private data, waited 0.4 s for it, and went without the destructor if it stayed taken. The known issue's program then ended well.
But a wait for a constructor that will return looks the same. Beside one that took 2 s, a thread left a receive pending, added an exit handler and called `errx`.
The message was then written into a buffer that the handler had taken back, which does not happen today (both measured). Any mend that returns without the destructor has that gap, and damaged memory is worse than a hang.
