# ledger-4: a retraction by a short id was turned away on an empty disk

**How it showed.** By reading. A node that did not know the lockout answered 503 to `isolated: false` with the first digits of its id, and sent nothing. A retraction is to be taken in every state.

**Cause.** Only a whole id could be signed.

**Fix.** A node that is not live, or lacks part of the order, signs the digits with zeros after them. The ledger takes that like [an id that has ended](core-10-a-retraction-by-an-ended-id.md):
with a register it stands for all its platform's turbines, and with none its node recalls the turbine, by those digits.

**Test.** `an_empty_disk_takes_a_retraction_by_the_first_digits_of_an_id`. [narrow-1](narrow-1-retractions-by-a-short-id.md) mends what this left.

**Cost.** Its record names the id with the zeros. As in core-10, the platform's other turbines need their word again.
