/** A model of main, built from Git and the recorded merges, and one validator per promise. */
package dev.piton.sim.check;
