/** Renders a report as one self-contained HTML page. */
package dev.piton.sim.html;
