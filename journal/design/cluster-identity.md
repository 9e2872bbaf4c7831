# Cluster identity

## Problem

A node that started on the data directory of an earlier installation had a higher catalog version than the new cluster. Its
catalog replaced everyone's, and every node then reclaimed its tables as dropped. The genesis fingerprint was equal, because it
covers only the topology and the schema.

## Options

| Identity | Rejects | Misses |
| --- | --- | --- |
| A hash of the certificate authority | A directory of an installation with other credentials, at once and without a neighbour | A reinstallation that keeps its configuration |
| A random id in the credentials | The same | The same. Existing clusters would also need a new file on every node |
| A random id that the voters commit | Any installation that has run | A reinstallation in which one directory was not emptied: the empty nodes adopt its id |

The first and the last are both used, since each covers the other's gap. What remains is a reinstallation with the same credentials
in which one directory is kept from the first start on. That cannot be told from a cluster that lost all other disks.

The id is compared in the link handshake and in probes, not in `install_snapshot`. A foreign node's logs are as harmful as its
catalog: a home reconciles with the greatest position among its candidates.

The id is outside the catalog snapshot. As a change with a version, it would have moved every new cluster to version 2, and
ended the check that all nodes derived version 1 from equal files.

## Directories without an id

If they counted as new, one foreign directory would still win during or after the upgrade. The only random value in an old catalog
is the salt of a password verifier, so the id is a hash of the first role's verifier. If that equals the verifier in the credentials,
it is confirmed. Otherwise the password was changed or the directory is foreign: nodes with equal ids connect, the voters confirm
the id, and no empty node adopts it before. The cost is that a directory from before both the upgrade and the last change of that
password is refused, and must be emptied or adopted.

## A test that depended on timing

The extra Raft entry shifted later events, and `rows_return_from_a_former_candidate_after_the_home_loses_its_disk` failed with a
refusal. It stopped a node and then that node's candidate, and had relied on the first one's seal finishing within one polling
interval. It now waits for that seal.
