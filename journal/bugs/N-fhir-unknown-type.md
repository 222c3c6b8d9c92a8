# A delete with a misspelled resource type looked like an erasure

## Found by

A model that wrote none of the code, using the product as a hospital would.

## Symptom

`DELETE /fhir/Patients/1` gave 204, and `Patient/1` remained. A PUT stored a record that no correct URL reads. An id such as `mrn_1001` was refused with a message about search.

## Cause

The path took any capitalized word as a type, and a path that did not match counted as an unsupported interaction.

## Fix

Writes and deletes take only the 146 types of R4, and an invalid id gets `invalid_id` with the rule. Both refusals are authenticated and audited.

## Test

`FhirInteractionTest.unknownTypeIsNamedAndItsRecordsStayReadable` and `invalidIdIsNamed`.

## Cost

A record of another type is written and deleted only under `/v1/records/`.

## Attempts that failed

None. A wrong id or hospital name still gives 204, since a repeated delete must.
