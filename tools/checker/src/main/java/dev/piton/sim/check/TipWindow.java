package dev.piton.sim.check;

/**
 * The sequences that main's tip can have had while a job ran.
 *
 * @param min the highest sequence that any client had certainly seen before the job started
 * @param max the highest sequence whose merge, and all before it, may have been sent before the job
 *     ended; unbounded once a merge with an undecided outcome has been sent
 */
record TipWindow(long min, long max) {}
