/** The commands that mount the repository for a job. They run only in a host cache. */
package dev.piton.cli.mount;
