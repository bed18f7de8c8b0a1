# An honest Python trainer with other text was named, and its work dropped

**Found by** the tester of clients.

**How it showed.** Three trainers read English and one Cyrillic. Within a minute the fourth was named for false gradients. Its text stayed at 3.1 bits a byte, for 1.7 when all read the same mixture.

**The cause.** Owners take a gradient that keeps opposing the others' for a lie. That holds if all draw from one corpus. In a run for Python each trainer has its own data, and near an optimum a minority's gradient must oppose the rest.

**The fix.** In such a run owners bound only the size of each member's gradients, and accuse nobody for their direction.

**Test.** `a_python_trainer_with_other_data_than_the_rest_counts_and_is_not_accused`.

**The cost.** There a member that reverses its gradients is not named, and can weigh as much as three median members. An owner can't tell it from one whose data differs, since both send gradients that oppose the rest.
