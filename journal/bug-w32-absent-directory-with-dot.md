# W32. `checkout NEW/.` fails

**Found by** an independent tester of the clients (a model).

**Symptom.** A JVM created `NEW` and then called it neither empty nor a workspace. The launcher alone declined.

**Cause.** The final `.` of an absent path was taken for the name of the target, so the staging directory was created inside it.

**Fix.** Both drop final `.` components.

**Cost.** None.

**Test.** `HostedFaultsTest.absentDirectoryMayEndWithADot`.
