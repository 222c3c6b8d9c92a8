// Finds a Patient by identifier, reads its chart and erases it, and prints the chart's record ids.
// Arguments: BASE_URL TOKEN_FILE IDENTIFIER. A failed assertion gives a non-zero exit code.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import { MedplumClient } from "@medplum/core";

const [baseUrl, tokenFile, identifier] = process.argv.slice(2);
const url = new URL(baseUrl);
const client = new MedplumClient({
  baseUrl: url.origin,
  fhirUrlPath: url.pathname.slice(1),
  accessToken: readFileSync(tokenFile, "utf8").trim(),
  cacheTime: 0,
});

/** Repeats a request that got 503 or 504, for up to a minute. */
async function retryRequest(request) {
  for (let attempt = 1; ; attempt++) {
    try {
      return await request();
    } catch (error) {
      if (attempt === 60 || !["transient", "timeout"].includes(error.outcome?.issue[0].code)) {
        throw error;
      }
      await setTimeout(1000);
    }
  }
}

const findPatient = () => retryRequest(() => client.searchOne("Patient", { identifier }));
const patient = await findPatient();
const unnamed = { ...patient, id: undefined };
assert.equal((await retryRequest(() => client.createResourceIfNoneExist(unnamed, `identifier=${identifier}`))).id, patient.id);

let page = await retryRequest(() => client.readPatientEverything(patient.id));
while (page) {
  page.entry?.forEach(({ resource }) => console.log(`${resource.resourceType}/${resource.id}`));
  const next = page.link.find((link) => link.relation === "next");
  page = next && (await retryRequest(() => client.get(next.url)));
}

await retryRequest(() => client.post(client.fhirUrl("Patient", patient.id, "$purge"), { resourceType: "Parameters" }));
assert.equal(await findPatient(), undefined);
