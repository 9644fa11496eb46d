# What the allocator, the compiler and the tick save

## The problem

480 nodes under full load needed about 0.05 of a core each, and a 32-core machine runs them faithfully
only up to about 0.04. A profile of real nodes on decisions alone put 23% in signatures and 13% in the
C library, most of it `malloc`.

## How we compared

The machine was busy with other work, and one build's cost moved between 0.03 and 0.05 of a core from
run to run. So each comparison is *within* one fleet: the lab started a script in place of the program,
which chose a build by the node's number. Each figure is the mean of 24 to 34 real processes on geo
links over 20 s, with a standard error of 1-3%. Compare along a row only.

| Fleet | Plain | Variants |
|---|---|---|
| 120, full load, system allocator | 0.0510, 29 MB | mimalloc 0.0460, 35 MB. With huge pages 0.0443, 51 MB. Fat LTO 0.0466 |
| 120, full load, mimalloc | 0.0306 | Thin LTO 0.0310. A 30 ms tick 0.0283. A 40 ms tick 0.0280 |
| 90, full load, mimalloc | 0.0495 | One codegen unit 0.0446. With fat LTO too 0.0428 |
| 100, decisions alone, mimalloc | 0.0218 | One codegen unit in nine hot crates 0.0212. In all, with fat LTO, 0.0202 |

"Fat LTO" always includes one codegen unit. In the third row the plain nodes were being profiled at the
same time, which may have inflated their figure.

Signatures, in µs each, the best of 300 tries on one core:

| Batch of | 1 | 4 | 16 | 64 |
|---|---|---|---|---|
| `ed25519-zebra` 4, AVX2 | 40-44 | 26 | 21-22 | 23-24 |
| `ed25519-zebra` 5, AVX2 | 44 | 32 | 26 | 24 |
| `ed25519-zebra` 5, AVX-512 IFMA | 26 | 18 | 15 | 18 |

## What we chose

- **mimalloc, without huge pages.** They would buy 4% for 17 MB.
- **AVX-512 for signatures**, picked at run time, so the program stays portable. It needs the flag in
  `.cargo/config.toml`, which a `RUSTFLAGS` variable overrides. Without AVX-512 the newer library was up
  to a quarter slower than the old, which is a cost to platforms with older processors.
- **The 20 ms tick stayed.** 30 ms saves 8%, but adds 5 ms on average to every hop of every round. It [is now 40](where-the-cpu-goes.md).
- **No fat LTO.** It adds little to one codegen unit, and linking one program took 159 s on the busy machine.
- **One codegen unit.** It saves up to a tenth, for slower release builds.

## Memory in an aged fleet

`three-days-dark` has twice the usual keys, and its nodes peaked at 91 MB on average and 99 at most. Only about 32 MB was
live heap, and 15 the program itself. The peaks came with each new segment of the observed log, which was copied twice
on its way to the disk, and which the allocator then kept for seconds. It is now copied once.

With that, each of 474 real nodes drew an allocator by lot. Memory here leaves out the program.

| | Peak MB, mean / most | CPU, against its machine's mean |
|---|---|---|
| The system's | 58 / 61 | 1.03 |
| mimalloc | 62 / 67 | 0.99 |
| mimalloc under 512 bytes, and the system's above | 57 / 61 | 1.00 |
| mimalloc, giving pages back at once | 54 / 60 | 1.00 |

We chose the last. We also halved the runs that are kept of each author, since a patch is cheaper than the older half.
The next run of the same length peaked at 69 MB on average and 76 at most, program included.

## Wrong guesses

We expected thin LTO to give most of what fat LTO does. It gave nothing that we could measure. We also
expected a handful of hot crates to account for the gain from one codegen unit, and they gave under half.

## A quick first build

`scripts/demo` made a release build, which takes about 30 minutes of processor. It now uses the `demo` profile, which optimises only the arithmetic of keys and hashes.
On a busy machine that took 9.9 minutes of processor. The demo's 13 real nodes then took 1.5 cores in all, and a lockout was final in 1.6 to 2.5 s.

The simulated tests could likewise leave the `dev` profile. Twelve seeds of `swarm` took 50.6 s of processor in `dev` and 33.9 s in the `swarm` profile, and the profile of a story is flat.
A second build would use up half of that gain, so the tests stay in `dev`.

## Profile-guided optimisation

`scripts/build-tuned` trains on 48 real nodes (`scenarios/tuning.toml`), and builds with the counts and fat LTO. Three builds of 15537d54 then shared two fleets of 84 real nodes by lot, with other seeds and no register.
The machine's load was about 110. Figures are ms of a platform's second, for each fleet.

| | 16 codegen units | 1, as `release` has | Tuned | Gain over `release` |
|---|---|---|---|---|
| Full load: the whole node (± 1) | 45.8, 43.3 | 44.6, 39.6 | 38.3, 34.6 | **13%** |
| its voting thread (± 0.2) | 22.2, 20.4 | 21.2, 19.5 | 18.1, 16.6 | 15% |
| Idle and polled: the whole node (± 0.1) | 13.9, 13.7 | 13.0, 12.7 | 10.0, 9.8 | **23%** |

Fat LTO alone was not built again. It gave 3 to 4% above, so most of the gain is the profile's. An idle node gains most, which fits a cost of cold caches: the busy functions are 6 MB of 41, and now lie together.
It was not measured among 480, nor in a fault. The figures come from the script's commands run one by one. The script itself was run only with those programs in place of its builds.

- **The counts are not kept in the repository.** They are tied to symbols' hashes, so they would go stale with the next edit, and silently. The price is two builds of 33 minutes of processor each, of which the link is about half and uses one core.
  So `release`, the benchmark and the demo are not tuned, and the package is only on request.
- **What the fleet never ran is left out of the counts** (`--sparse`), or the compiler would take it for cold and make it small and slow. So is the arithmetic of keys: the training machine runs only one of its two back ends, and no branch may come to depend on a secret.

### Two earlier tries with no figure

The plan was to train on `fade-third` among 60 real nodes, and then to compare a plain build, fat LTO, and fat LTO with the profile, among 480.

1. The lab kills its nodes, so they must write their counters as they run: `-Cprofile-generate -Cllvm-args=-runtime-counter-relocation`, with `LLVM_PROFILE_FILE=%p%c.profraw`. Every file was then "truncated", since that mode writes no value profiles. A small program showed the cure: add `-Cllvm-args=-disable-vp` to both builds. Debian's `llvm-22` merges the files.
2. With that cure, the five builds and the training did not finish in the 22 minutes that we allowed them on 32 cores. The next try should train and merge beforehand, and build only the two programs that it compares.
