# Compiling once on a one-core host

## Problem

With [C2 limited to hashing and ciphers](host-tail.md), the compilers were still a quarter of a host cache's CPU time in the first
minute at the peak load. Each method was compiled by C1 with profiling code, offered to C2, and compiled by C1 again. Code that runs
once per request spent minutes in the first form, whose counters are further cache misses.

## Change

A method now goes from the interpreter straight to C2's queue after 4 calls. C2 declines it, and C1 compiles it without profiling.
The AOT cache's recorded profiles must be ignored for that, since they request the profiling form.
