#!/bin/bash
# Replaces the StatefulSet's outdated pods, one at a time. It evicts them, so the disruption budget
# counts them together with pods that are down or being drained.

# Takes the next step, and succeeds once no pod is outdated.
step() {
  local set pods outdated next
  set=$(api "/apis/apps/v1/namespaces/$NAMESPACE/statefulsets/$RELEASE") &&
    jq --exit-status '.status.observedGeneration == .metadata.generation' <<<"$set" >/dev/null &&
    pods=$(api "/api/v1/namespaces/$NAMESPACE/pods?labelSelector=$SELECTOR") &&
    outdated=$(jq --arg revision "$(jq --raw-output .status.updateRevision <<<"$set")" '
      [.items[] | select(.metadata.labels["controller-revision-hash"] != $revision)
        | {name: .metadata.name, uid: .metadata.uid, ip: .status.podIP, ending: (.metadata | has("deletionTimestamp")),
           ready: any(.status.conditions[]?; .type == "Ready" and .status == "True")}]' <<<"$pods") ||
    return 1
  [ "$outdated" != "[]" ] || return 0

  # A ready pod goes only when all are ready, and the cluster has settled. One that is not may be the broken one.
  next=$(jq --compact-output --argjson calm "$(jq '.status.availableReplicas == .spec.replicas' <<<"$set")" '
    map(select((.ending | not) and ($calm or (.ready | not)))) | last // empty' <<<"$outdated")
  { [ -n "$next" ] && may_go "$next" && evict "$next"; } ||
    echo "Waiting until all pods are ready, and the cluster has settled. $(jq length <<<"$outdated") are outdated."
  return 1
}

# Prints the node's reasons if it says no. Like the kubelet's probes, this sends no secret and checks no certificate.
may_go() {
  local host
  jq --exit-status .ready <<<"$1" >/dev/null || return 0
  host=$(jq --raw-output '.ip // empty' <<<"$1")
  [[ $host != *:* ]] || host=[$host]
  [ -n "$host" ] && curl --silent --show-error --fail-with-body --max-time 20 --noproxy '*' --insecure \
    --write-out '\n' "$SCHEME://$host:7100/health/settled"
}

evict() {
  local pod eviction
  pod=$(jq --raw-output .name <<<"$1")
  eviction=$(jq --compact-output '
    {apiVersion: "policy/v1", kind: "Eviction", metadata: {name}, deleteOptions: {preconditions: {uid}}}' <<<"$1")
  api "/api/v1/namespaces/$NAMESPACE/pods/$pod/eviction" --json "$eviction" >/dev/null &&
    echo "Replacing $pod."
}

until step; do sleep 2; done
echo "No pod is outdated."
