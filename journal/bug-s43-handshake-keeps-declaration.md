# S43. A store that is configured alone ignores the contact of a store that was declared lost

**Found by** an independent tester of the fixes (a model).

**How it showed.** A cluster shrank to one store, whose image was taken with `raft.lost_stores` still set. It grew again under the same names, and that store returned from the image.
Its peers paused after their handshakes. It served an old main, and acknowledged a used sequence.

**Cause.** Only a probe expired a declaration, while a handshake already counts as a [contact](bug-s20c-contact-is-forgotten.md).

**Fix.** While a store is configured alone and its gate is closed, a handshake expires its sender's declaration, before the marker `contacted` is written.

**Cost.** If such a peer is then lost for good, it needs a new declaration, `NAME#2`.

**Test.** `MembershipTest.handshakeExpiresTheDeclarationOfAStoreThatIsConfiguredAlone`.
