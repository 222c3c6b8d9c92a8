// Takes one Patient from its create to its delete with a public FHIR client, and prints its id.
// Arguments: CLIENT BASE_URL TOKEN_FILE. A failed assertion gives a non-zero exit code.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { MedplumClient } from "@medplum/core";
import { Client } from "fhir-kit-client";
import smart from "fhirclient";

const [clientName, baseUrl, tokenFile] = process.argv.slice(2);
const token = readFileSync(tokenFile, "utf8").trim();
const resourceType = "Patient";

const ADAPTERS = {
  fhirclient() {
    const request = { headers: { host: "localhost" }, url: "/", socket: {} };
    const client = smart(request, {}).client({ serverUrl: baseUrl, tokenResponse: { access_token: token } });
    return {
      create: (resource, headers) => client.create(resource, { headers }),
      update: (resource, headers) => client.update(resource, { headers }),
      read: (id) => client.request(`Patient/${id}`),
      readVersion: (id, version) => client.request(`Patient/${id}/_history/${version}`),
      delete: (id) => client.delete(`Patient/${id}`),
    };
  },
  "fhir-kit-client"() {
    const client = new Client({ baseUrl, bearerToken: token });
    return {
      create: (body) => client.create({ resourceType, body }),
      update: (body, headers) => client.update({ resourceType, id: body.id, body, options: { headers } }),
      read: (id) => client.read({ resourceType, id }),
      readVersion: (id, version) => client.vread({ resourceType, id, version }),
      delete: (id) => client.delete({ resourceType, id }),
    };
  },
  medplum() {
    const url = new URL(baseUrl);
    const client = new MedplumClient({ baseUrl: url.origin, fhirUrlPath: url.pathname.slice(1), accessToken: token, cacheTime: 0 });
    return {
      create: (resource) => client.createResource(resource),
      update: (resource, headers) => client.updateResource(resource, { headers }),
      read: (id) => client.readResource(resourceType, id),
      readVersion: (id, version) => client.readVersion(resourceType, id, version),
      delete: (id) => client.deleteResource(resourceType, id),
    };
  },
};

/** Each client keeps the OperationOutcome in another property of its error. */
async function assertRefused(call, code) {
  await assert.rejects(call, (error) => {
    assert.match(JSON.stringify([error.message, error.outcome, error.response?.data]), new RegExp(code));
    return true;
  });
}

function createCondition(resource) {
  return { "If-Match": `W/"${resource.meta.versionId}"` };
}

const client = ADAPTERS[clientName]();
const created = await client.create({ resourceType, name: [{ family: "Mäkinen" }] });
assert.equal(created.name[0].family, "Mäkinen");
assert.ok(Date.parse(created.meta.lastUpdated) > 0);
assert.deepEqual({ ...(await client.read(created.id)) }, { ...created });

const updated = await client.update({ ...created, active: true }, createCondition(created));
assert.equal(updated.active, true);
assert.deepEqual({ ...(await client.readVersion(created.id, updated.meta.versionId)) }, { ...updated });
await assertRefused(client.update({ ...created }, createCondition(created)), "precondition_failed");
await assertRefused(client.readVersion(created.id, created.meta.versionId), "version_not_kept");

await client.delete(created.id);
await assertRefused(client.read(created.id), "record_not_found");

if (clientName === "fhirclient") {
  // After an empty 201, this client fetches the Location.
  const located = await client.create({ resourceType, active: true }, { Prefer: "return=minimal" });
  assert.equal(located.active, true);
}
console.log(created.id);
