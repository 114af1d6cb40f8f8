/** What every part of the simulator shares: JSON conventions, input validation and Git access. */
package dev.piton.sim;
