# Mounts, workspaces and search on new seeds, with runs side by side

## Problem

The figures of workspaces and search came from a machine at a load average of 55 to 230. And [the changes for mounts under churn](mounts-under-churn.md) had not been run through the benchmark of mounts.

## Method

An otherwise idle virtual machine with 32 AMD EPYC cores. A run takes 4 to 7 minutes, so six ran at once, each pinned to 5 cores. The repositories have 300 commits, and seeds that no tuning had used.

**What failed:** three runs of `--sections mounts` at once, on 10 cores each and one disk, were all in their last comparison when a timeout of 340 s ended them, twice. That section prints only at its end, so nothing was kept.
The runs below each had an ext4 on a loop device in memory, and took 390 s.

**Wrong guess:** that separate cores make runs independent. The old code's figures are far worse than [those of one run on all 32 cores](#one-run-on-32-cores): `tar x` takes 1.4 to 2.4 times as long,
and a first job on several cores 3 times. The machine, the file system and the seed differ too, so the cause is not isolated. Compare the two commits with each other, and read the ratios to `tar x` as those of a busy host.

## Mounts

Three runs of each commit at the same time, on alternating sets of cores, which were not swapped. The range of the runs' medians of 3 samples, in ms. [Mounts](../docs/mounts.md#speed) has the peers.

| Job | Before, `ee3e68cb` | After, `25da1e6b` | Medians | Also |
|---|---|---|---|---|
| Usable by id | 9.3–10.0 | 9.7–10.2 | Equal | 1.57–1.59 × `piton cat` before, 1.53–1.56 after |
| Later, 10% | 784–827 | 326–343 | **−58%** | 5,605 FUSE requests before, 1,242 after |
| Later, all | 2,025–2,343 | 2,084–2,121 | Within the range | The worst job 5,121 before, 2,359 after |
| Compile | 423–447 | 430–473 | Within the range | The ratio rose from 1.05–1.15 to 1.18–1.26, mostly since its peer took 350–387 instead of 390–401 |
| `rg` | 939–966 | 870–997 | +2% | |
| Outputs | 681–727 | 680–735 | Equal | |
| First, 10% | 1,159–1,332 | 1,212–1,308 | Equal | |
| First, all | 8,967–9,009 | 9,093–9,840 | **+3%** | |
| First, 300 files | 50–58 | 49–63 | Within the range | |
| One core, 10% | 403–430 | 437–475 | **+13%** | Equal FUSE requests |
| One core, all | 3,557–3,683 | 3,913–3,943 | **+8%** | Equal FUSE requests. The host's CPU 1,757–1,857 before, 2,053–2,110 after. 1.18–1.20 × `tar x` before, 1.23–1.29 after |
| Cold, usable | 243–261 | 237–258 | Equal | |
| Cold, 10% | 4,092–4,209 | 4,643–5,008 | **+11%** | 645–648 upstream requests before, 685–689 after; equal CPU |
| Cold, all, named | 4,016–4,136 | 3,615–3,771 | **−10%** | |
| Cold, all, not named | 13,690–14,390 | 13,680–15,150 | Equal | |

Four rows are worse in every run. None was bisected, and the commits differ in much more than the mount.

- On one core, `piton checkout` is slower too (3,272–3,475 before, 3,532–3,689 after), and `tar x` by 1%. That points to the host's path for reading objects, which both use, rather than to the choice of layers.
- The cold job that reads a tenth makes 6% more upstream requests, which points to the prefetcher.
- At 30,000 files a base view lasts for 7 changesets, and a comparison has 3. The later rows thus depend on where a new base falls, and the 58% should not be taken for a steady state.

### One run on 32 cores

The figures that the manual had before, from before those changes, at a load average of 1 to 11. No such run of the new code exists.

| Job | Mount, ms | `tar x` | Ratio |
|---|---|---|---|
| Later: 10%; all | 131; 828 | 1,321; 1,707 | 0.10; 0.49 |
| First: 10%; all | 383; 2,917 | 1,858; 2,259 | 0.21; 1.29 |
| One core: 10%; all | 232; 2,506 | 1,809; 1,971 | 0.13; 1.27 |
| Cold: 10%; all, named; all, not named | 2,775; 2,965; 6,975 | 1,584; 2,219; 2,219 | 1.75; 1.34; 3.1 |

Usable by id was 1.45 × `piton cat`, and a compile 1.12 × its peer.

## Workspaces

[The figures](../docs/performance.md#a-workspace-of-300000-files) are of the new commit only. Atomic reuse takes 0.75 to 0.78 × Git. Before [it took one scan](one-scan-reuse.md), it took 3.5 to 4.2 s against Git's 2.2 to 2.5, on a loaded machine.
The first atomic reuse of a workspace takes 16 s: 7.5 × Git, and over twice a new checkout. It was 11 to 12 s on 32 loaded cores, so whether it has become slower is open.

## Search

[The figures](../docs/performance.md#search) of the index are far within their targets. Three quarters of this tip are binaries, which flatters the index's size.

- A pattern without a literal takes 0.69 to 0.73 × `git grep`, and the target is 0.5. It costs the region 11 to 13 s of CPU in 5.2 s, so it uses under 2.5 of its 4 cores. Git had 5; with more, the ratio would be worse.
- Four scans cut a closed loop of fetches from 681, 1,088 and 901 a second to 427, 971 and 649, and raise its p99 from 29, 19 and 27 ms to 55, 22 and 40. So a search does delay checkouts.
  The clients and the host shared the run's 5 cores with the region, and each side was measured for 3 s.
