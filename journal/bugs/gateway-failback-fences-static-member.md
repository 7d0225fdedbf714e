# A failback leaves a static member in a mixed group, which fences it

Fixed. **Found by** a review of the code. The remaining member was shown on a broker; the client's exit was not run.

**Cause.** Former members were removed only from groups without other members. A static member that returns with another member ID gets `FENCED_INSTANCE_ID`, which Java treats as fatal.

**Fix.** The route's static members are removed from mixed groups by their instance IDs. A removal that fails is still only logged.

**Test.** `FormerMembersIT`.

**Cost.** None.
