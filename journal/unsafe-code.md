# Checking unsafe code

**Problem.** The workspace denies `unsafe` except in a few small modules, and each block says why it is sound. But no tool checked
those claims. An ordinary test passes a load that runs 16 bytes past a slice, so long as the sum comes out right.

    scripts/check-unsafe              # part of scripts/test
    scripts/check-unsafe --planted    # plants each bug in tests/planted-unsafe, and expects a failure

The script installs a nightly toolchain with Miri. The results here are of `1.97.0-nightly (e50aa6fba 2026-05-19)`, and `NIGHTLY` names another.
It fails if a file has `unsafe` code and is not on its list.

## What runs where

| Module | What is unsafe | Miri | AddressSanitizer |
|---|---|---|---|
| `allocator`: `lib`, `small`, `huge` | the global allocator, its free lists, and the heap on huge pages | yes, but for the calls that tune the system | yes |
| `vector`: `kernel`, `kernel/cross`, `ladder`, `simd` | loads through raw pointers, and choosing instructions at run time | AVX2 and AVX-512 | the host's |
| `graph`: `cells/cards`, `access/queue` | addresses of slabs and rows, which a borrowed graph keeps alive | yes | yes |
| `import`: `dense/kernel` | choosing instructions | AVX2 and AVX-512 | the host's |
| `standin`: `bend`, `exact/sieve` | choosing instructions | AVX2 and AVX-512 | the host's |
| `store`: `reader/ring` | buffers that the kernel fills later | no io_uring | yes |
| `server`: `priority`, `signals`, `steering`, `searcher/driver` | system calls, a signal handler, and registering a descriptor | no | yes, in real servers too |
| `bench`: `load/pace`, `measure/pauses` | registering a descriptor, and a system call | no | yes |
| `fuzz`: `allocator` | a limit in front of the system's allocator | | yes |

The block cache's arena has no `unsafe` code: it uses `memmap2`'s anonymous maps.

Miri interprets the instructions, so it checks both sets of kernels on any host. It also fails a call to a function whose CPU features are
missing, which is the only risk in most of those modules. It is slow, so each has a test of its own with little data.
It lacks three AVX-512 instructions, which compare, round and compress. Kernels that use them were at first skipped. None of the three touches memory,
so `vector/src/missing_in_miri.rs` now does their work in plain Rust under Miri.

Under both tools small objects come from the system's allocator (`--cfg check_unsafe`). Miri cannot call mimalloc, and AddressSanitizer
would see its pages as one block. Miri has no `madvise`, so there the heap zeroes a hole that it would have released.

## Options

| Option | |
|---|---|
| The servers under AddressSanitizer, optimised, through an import and the main job | It passed, but took 18 minutes of CPU time, nearly all to build. |
| **Not optimised, with unit tests and a few requests to real servers** | Built. With the Miri checks beside it, 7.6 minutes of CPU time, and 130 s with six jobs on a crowded host. A first run also builds for Miri, which took 3 minutes of CPU time. |
| Valgrind | Not tried. It has no AVX-512, and does not see what io_uring writes either. |
| ThreadSanitizer | Not tried. Only the allocator shares unsafe state between threads, and Miri looks for races in it. |

## What they found

**No access out of bounds, no use after free and no race.** Two lesser things turned up.

- Miri's aliasing model, Stacked Borrows, rejects the allocator. A freed `Box<u8>` gives a pointer that is valid for one byte, and the allocator
  rounds blocks up to 16. Taking the pointer from its address instead only moved the complaint, to a `Box` that is freed while it is still a
  function's argument. Any global allocator that rounds sizes up meets this, and the model is experimental. So the allocator's check runs without it.
  The allocator makes no references, which are what that model is about. The other checks keep it.
- A safety comment said that `sched_setattr` only reads its attributes. It writes to them when it rejects their size. That cannot happen with
  our size, but the pointer is now mutable.

## Planted bugs

| Bug | Caught by |
|---|---|
| `realloc` copies the new size; a small object gets too short a block | Miri |
| A page too many is released with each hole | the test of the heap's contents, under Miri |
| The AVX2 kernel loads past its slices; the AVX-512 kernel's mask is a byte too wide | Miri |
| AVX-512 code is called on a CPU with only AVX2 | Miri |
| `alloc_zeroed` writes a byte too many | AddressSanitizer |
| io_uring is told to fill a page more than the buffer has | AddressSanitizer, when it frees the block whose header the kernel overwrote |
| `sched_setattr` is given too large a size | the kernel's refusal, which a test now looks at |

## What they cannot see

- **What the kernel reads and writes.** So a test drops a reader with reads in flight, allocates buffers in the place of its own, and checks that
  they stay zero. It fails if the wait is taken out of `Ring::drop`. It works in the ordinary test run, since AddressSanitizer delays the reuse of memory.
- **The boundaries between objects on the heap of huge pages**, which both tools take for one mapping. Tests compare the objects' contents instead.
  The kernels that read those objects are checked on slices that are allocations of their own.
- mimalloc itself, and the `unsafe` code of other dependencies beyond what these tests happen to run.
