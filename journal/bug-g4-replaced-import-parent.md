# G4. A resumed import builds on a replaced parent

Found by an independent tester of the connectors (a model). The first run saw a replace ref, and the second used a clone without it. It exited 0, and
main had wrong files from then on.

## Cause

The imported state was identified by a commit id alone, although replace refs decide which files that id has.

## Fix

Each imported changeset records a digest of all replace refs in the extension `git.replace`. If it differs from this repository's, or is absent,
`ImportVerifier` compares every file of main with the last imported commit, except at landed paths. That also finds a main that G1 damaged.

## Failed and rejected attempts

Recording the root tree's id misses a replaced subtree or blob.

## Cost

The first run after an upgrade hashes every file once, and so does each run until it has imported a commit. Imported changesets have other ids than
under 0.2.0. Earlier stores copy the extension unchanged.

## Test

`ImportVerificationTest`: `stopsIfAReplaceRefChangesTheLastImportedCommit`, for a commit, two trees and a blob, and
`findsAnOldDifferenceThatAnEarlierReleaseImported`.
