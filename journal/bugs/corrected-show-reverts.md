# A corrected show ID depended on the previous epoch being listed

**Found by:** a model that read the fixes of replay, and one testing the operator's tools.

**How it showed:** In a test, a hall listed epoch 2 in show 1, although epoch 1 had ended that show. Epoch 1 had no segment, as after it has expired.

**Cause:** A grant that is issued just after an end still names the ended show. Replay corrected that from the previous epoch's entry in the listing, which needs a retained segment.

**Fix:** A hall that corrects a grant's show stores the ID in a metadata record, which retention keeps with the epoch's segments. Changing the description would have made the halls conflict if only one knew of the end. Earlier recordings are still corrected from the listing.

**Cost:** One new kind of metadata record, which earlier releases copy and ignore.

**Tests:** `TestListingHasTheShowThatFollowsAnUnlistedEnd` and `test/faults/operator/retention-renames-next-show.py` failed without the fix.
