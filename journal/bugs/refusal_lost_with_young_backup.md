# A resend that was refused for good settled after a restore

**Found by.** A model that tested 0.5.0 on real processes.

**How it showed.** The sequencers went back to backups that were seconds old and lacked only the refusal. The same resend then got a receipt.

**Cause.** A young log that lacked no batch and no receipt got no fence.

**Fix.** That of [resume_ignores_memos](resume_ignores_memos.md), with the same cost and the same limit.

**Test.** The script.
