# A split did not check a PostgreSQL member's space

## Found by
A model that read the code.

## Symptom
A split, which cannot be cancelled, was accepted although the second copy of the moving records exceeded the member's `capacity_mib`.

## Cause
The check used only the space that nodes report, and PostgreSQL members report none.

## Fix
`SpaceCheck` compares the need with `capacity_mib`, as it does for a drain. A member without that setting is still not checked.

## Test
`SpaceCheckTest.splitNeedsSpaceAtAPostgresqlMember`. It fails if the split's need is not compared with the capacity.

## Cost
None.

## Attempts that failed
None.
