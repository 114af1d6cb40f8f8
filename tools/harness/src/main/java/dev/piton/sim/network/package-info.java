/** TCP proxies that delay and partition the links of a local cluster. */
package dev.piton.sim.network;
