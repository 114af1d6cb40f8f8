# S29. Administrative requests ignore a misspelled field

**Found by** an independent tester of the server (a model).

**How it showed.** A handover with the field `nmae` went to any follower.

**Cause.** `Exchange.readAdminBody` used the lenient mapper of responses.

**Fix.** It rejects unknown fields.

**Cost.** A client that sent such a field now gets a 400.

**Test.** `StoreMembershipTest.rejectsDelayedRemovalAndUnknownField`.
