# A leftover `accept-data-loss` accepted a later loss

Suspected from reading by the independent procedures tester, a model, and confirmed by the test below.

**Cause.** Only a starting home read the file. One that was created on a healthy home stayed, also in backups, and silently accepted the next loss.

**Fix.** A reconciled home removes the file within a second. A starting home removes it unless its directory has no log, or its log already
shows a loss. So an operator can still stop a refusing node, create the file and start the node.

**Cost.** One failed `open` a second.

**Test.** `acceptance_file_that_precedes_a_loss_does_not_accept_it`.
