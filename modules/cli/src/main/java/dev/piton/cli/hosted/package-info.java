/** The commands that a host cache runs for the jobs of its machine, so that a job starts no JVM. */
package dev.piton.cli.hosted;
