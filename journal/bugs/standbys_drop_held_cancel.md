# A cancel of all that only standbys heard is dropped

A model found it on real processes, in release 0.7.0.

**How it showed.** Two members heard a cancel of all while the sequencers were down. The third had hung, led next, and traded the order. The call had ended as `unknown`.

**Cause.** Only a leader passes a request on.

**Not fixed.** The sequencers take requests only from a gateway or in a leader's parcel, so a standby has no way to send one. Passing it to the leader in a member's status would leave a second or two in which the order can trade. A real fix is a new message, by which a waiting claim carries its member's cancels. Nothing was built.

**Test.** `standbys_drop_held_cancel.py` is expected to fail.
