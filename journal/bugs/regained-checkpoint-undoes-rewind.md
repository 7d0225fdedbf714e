# A checkpoint that was returned twice undid a later rewind

**Found by** position seed 8116096 at 2936f17a.

**Symptom.** A site's workers died before they had stored a commit of 25. The group was rewound there, read up to 18, and those commits were compacted. After the workers' return, the other sites first got 18, and then 25 again.

**Cause.** The successor derived the rewind without an earlier one of another site, so it was concurrent to the returned checkpoint. The lower of the two won, and the local commit took both lineages.
`findConvertedCheckpoint` then took the first of the site's two checkpoints for the conversion of that commit. When the third site returned the checkpoint too, the site exported 25 in the joined lineage.

**Fix.** Of several such checkpoints, the lowest is the conversion, because a commit takes a concurrent lineage only if it is the lower one. **Cost.** None.

**Test.** `LostStateTailTest.checkpointThatIsReturnedTwiceDoesNotUndoALaterRewind` failed before. The seed passes on 2936f17a with this change alone.
