# Members of two groups could take each other for their own

Found by a model that read the code.

**Cause.** The members of two exchanges have certificates of one role, and their calls named no group. After an address was reused, one group could have counted the other's votes and sent it its log.

**Fix.** Every call between replicas carries a hash of the group's name, which already marked its directories. The status names the mistake.

**Test.** `a_member_of_another_group_at_a_listed_address_is_not_taken_for_one_of_this`.
