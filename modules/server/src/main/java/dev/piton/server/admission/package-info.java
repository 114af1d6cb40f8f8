/**
 * Admission control: decides when each request gets a thread and memory, and which requests are
 * rejected under overload.
 */
package dev.piton.server.admission;
