openapi: 3.1.0
info:
  title: Fermata
  version: 0.7.0
  description: |
    Any node answers any request, over HTTP/1.1 or HTTP/2. JSON bodies may have 1 MiB, and a match 1,000 fields.

    A 4xx means that the request changed nothing, except a message's 422 or 410; 429 comes with `Retry-After`. A 5xx or a lost
    connection means that the outcome is **unknown**: send the same request again, to any node.

    A secured cluster answers 401 without a valid token, and 403 if its role is too low. Under `/v1/admin`
    that is `deploy` for programs and workflows, and `admin` for the rest. Elsewhere it is `submit` for
    changes, `work` for claims, `monitor` for the metrics, and `read` for the rest. Replies, the health probes and the console's files need none.
    A cluster on loopback needs none at all.

    Each path has an `x-scope`. With `namespace`, it acts in the token's namespace, or in the one that
    an admin of the whole cluster names in the header `Fermata-Namespace`. Without security anyone may do that.
    With `cluster`, it is 403 for a token that names a namespace. With `neutral`, it is the same for all.
  license: { name: Apache-2.0, identifier: Apache-2.0 }

security: [{}, { token: [] }]

paths:
  /v1/workflows/{id}:
    x-scope: namespace
    parameters:
      - $ref: '#/components/parameters/Id'
    put:
      operationId: startWorkflow
      summary: Start a workflow
      description: The same id with an equal JSON value is the same workflow. With another it is 409. Once the outcome is no longer kept, either is 410.
      parameters:
        - $ref: '#/components/parameters/Flow'
        - $ref: '#/components/parameters/Repeat'
        - name: traceparent
          in: header
          description: W3C Trace Context, which is passed on to every outside call.
          schema: { type: string }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [type, input]
              properties:
                type: { type: string }
                input: { type: object, additionalProperties: true }
      responses:
        '202': { $ref: '#/components/responses/Status', description: The workflow is durable. }
        default: { $ref: '#/components/responses/Problem' }
    get:
      operationId: awaitWorkflow
      summary: Get a status, or wait for the end
      parameters:
        - name: wait
          in: query
          description: Holds the answer until the workflow ends, for 60 s at most.
          schema: { type: string, examples: [30s, 500ms] }
      responses:
        '200': { $ref: '#/components/responses/Status' }
        default: { $ref: '#/components/responses/Problem' }
    delete:
      operationId: cancelWorkflow
      summary: Abort a workflow, unless it has ended
      description: A stamp counts only together with `reason` or a label.
      parameters: [{ $ref: '#/components/parameters/PauseReason' }, { $ref: '#/components/parameters/Labels' }, { $ref: '#/components/parameters/Stamp' }]
      responses:
        '200': { $ref: '#/components/responses/Status', description: 'The final status, unless `reason` or a label has left the workflow alone.' }
        default: { $ref: '#/components/responses/Problem' }

  /v1/workflows/{id}/mailboxes/{mailbox}/{messageId}:
    x-scope: namespace
    put:
      operationId: sendMessage
      summary: Send a running workflow a message
      description: >-
        The same message id with an equal JSON value is the same message, and gets the same reply. With another value it is 409.
        The answer is 422 if the workflow refuses the message, with its reason as `detail`; 400 if the message does not fit,
        or the workflow has had all that it may have;
        410 if the workflow has ended without answering; and 429 if the mailbox is full.
      parameters:
        - $ref: '#/components/parameters/Id'
        - { name: mailbox, in: path, required: true, schema: { type: string } }
        - { name: messageId, in: path, required: true, schema: { type: string } }
        - name: wait
          in: query
          description: Holds the answer until the workflow replies, for 60 s at most.
          schema: { type: string, examples: [5s] }
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, additionalProperties: true }
      responses:
        '200':
          description: The workflow's reply.
          content:
            application/json:
              schema: { type: object, additionalProperties: true }
        '202':
          description: The message is durable, and has no answer yet.
          content:
            application/json:
              schema:
                type: object
                required: [read]
                properties:
                  read: { type: boolean, description: The workflow is known to have taken it. }
        default: { $ref: '#/components/responses/Problem' }

  /v1/transactions/{id}:
    x-scope: namespace
    put:
      operationId: transact
      summary: Take and put tuples, all or nothing
      description: It never waits for tuples, but aborts with the reason `no-match`, or `reserved` if workflows have reserved what it takes, or `forbidden` if a grant is revoked while it runs.
      parameters:
        - $ref: '#/components/parameters/Id'
        - $ref: '#/components/parameters/Flow'
        - $ref: '#/components/parameters/Repeat'
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                take: { type: array, items: { $ref: '#/components/schemas/Selection' } }
                read:
                  description: Tuples that must be there, and stay. As in a join, no copy serves two reads or takes.
                  type: array
                  items: { $ref: '#/components/schemas/Selection' }
                outlines:
                  description: >-
                    The Java client adds these, so that a take finds its record in any spelling. Each names takes by their
                    indexes, and describes the record's types as the message `Outline` in `space.proto` does. Each may have
                    16 KiB, and all 4 MiB if counted once for each take. They do not count when a repeat is compared.
                  type: array
                  items:
                    type: object
                    required: [takes, types]
                    properties:
                      takes: { type: array, items: { type: integer } }
                      types: { type: array, items: { type: object, additionalProperties: true } }
                absent:
                  description: No tuple may match any of these, which have no count.
                  type: array
                  items: { $ref: '#/components/schemas/Selection' }
                put:
                  type: array
                  items:
                    allOf:
                      - $ref: '#/components/schemas/Operation'
                      - required: [tuple]
                        properties:
                          tuple: { type: object, additionalProperties: true }
      responses:
        '200': { $ref: '#/components/responses/Status', description: The final status. }
        default: { $ref: '#/components/responses/Problem' }

  /v1/reads:
    x-scope: namespace
    post:
      operationId: read
      summary: Read committed tuples from one snapshot
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [queries]
              properties:
                queries:
                  type: array
                  items:
                    type: object
                    required: [channel]
                    properties:
                      channel: { type: string }
                      namespace: { type: string, description: 'The channel''s, if that is another one. Without a grant the answer is 403.' }
                      key: { type: [string, 'null'], description: Every key if left out. }
                      match: { $ref: '#/components/schemas/Match' }
                      where:
                        type: [object, 'null']
                        description: The tests that fields must pass. A nested field is written `address.city`.
                        additionalProperties: { $ref: '#/components/schemas/Is' }
                      order:
                        type: [string, 'null']
                        description: The field by which the rows are ordered, such as `placed`, or `-placed` for the highest first.
                limit: { type: integer, minimum: 1, maximum: 10000, default: 1000 }
                after:
                  type: [string, 'null']
                  description: The `next` of the page before. It lasts at least 30 s; then it is 410.
                at:
                  type: [string, 'null']
                  description: A position to read at, such as a transaction's, whose own changes the read then lacks. It lasts as long. A new one if left out.
      responses:
        '200':
          description: A list of rows for each query.
          content:
            application/json:
              schema:
                type: object
                required: [position, results, next]
                properties:
                  position: { type: string, description: It shows exactly the commits below this. }
                  results:
                    type: array
                    items:
                      type: array
                      items:
                        type: object
                        required: [key, tuple, count]
                        properties:
                          key: { type: string }
                          tuple: { type: object, additionalProperties: true }
                          count: { type: integer, minimum: 1 }
                          spellings:
                            type: array
                            description: Only if the row stands for tuples that differ in a number's trailing zeros. Each is listed as it was put.
                            items:
                              type: object
                              required: [stored, copies]
                              properties:
                                stored: { type: object, additionalProperties: true }
                                copies: { type: integer, minimum: 1 }
                  next: { type: [string, 'null'] }
        default: { $ref: '#/components/responses/Problem' }

  /v1/changes:
    x-scope: namespace
    get:
      operationId: changes
      summary: Read a channel's committed changes, in the serial order
      description: >-
        A page has every change above `after` and below its `next`, and never splits a commit.
        Within a commit, takes come before puts. It is 410 if those changes are no longer kept, or
        if `after` is from a history that a restore has cut off.
      parameters:
        - { name: channel, in: query, required: true, schema: { type: string } }
        - name: after
          in: query
          description: >-
            The `next` of a page, or the `position` of a read or a commit. Without it, the feed
            begins with the cluster's first commit.
          schema: { type: string }
        - name: limit
          in: query
          description: The page ends with the commit that brings it to this many changes, or with later ones if their positions follow it without a gap.
          schema: { type: integer, minimum: 1, maximum: 10000, default: 1000 }
        - name: wait
          in: query
          description: How long to wait while there is no change, such as `30s`. At most 60 s.
          schema: { type: string }
        - { name: namespace, in: query, description: 'The channel''s, if that is another one. Without a grant the answer is 403.', schema: { type: string } }
      responses:
        '200':
          description: One page. It may be shorter than the limit although more follows.
          content:
            application/json:
              schema:
                type: object
                required: [changes, next]
                properties:
                  changes:
                    type: array
                    items:
                      type: object
                      required: [position, workflow, key, tuple, count]
                      properties:
                        position: { type: string }
                        workflow: { type: string, description: 'The id of the workflow or transaction, or empty if that is of another namespace.' }
                        key: { type: string }
                        tuple: { type: object, additionalProperties: true }
                        count: { type: integer, description: Negative for a take. }
                  next: { type: string, description: Send it as `after` for the next page. }
        default: { $ref: '#/components/responses/Problem' }

  /v1/replies/{token}:
    x-scope: neutral
    post:
      operationId: reply
      summary: Answer a call that was accepted with 202, or claimed
      description: >
        It is 400 for a success that the program could not read, which is not recorded. It is 410 if the call
        has timed out, was lost or cancelled, or its workflow has ended. But it is 409 if a consumer may ask again under the same key.
      parameters:
        - name: token
          in: path
          required: true
          description: The call's `Fermata-Reply-Token` header.
          schema: { type: string }
        - name: status
          in: query
          description: Without `lease`, any but 2xx records a failure that is never retried, and 202 is refused.
          schema: { type: integer, minimum: 200, maximum: 599, default: 200 }
        - name: lease
          in: query
          description: >
            With the lease of a claimed call, a 202 or a failure counts as that response to a pushed call would.
            It ends the lease, and is 410 if the lease has ended already. Any other success needs no lease,
            but only under one that lasts does it count as a response, and not as a person's reply.
          schema: { type: string }
        - { name: retryAfter, in: query, description: 'With `lease`, the seconds until the next attempt.', schema: { type: integer, minimum: 0 } }
        - { name: busy, in: query, description: 'With `lease`, what `Fermata-Busy` says in a response.', schema: { type: boolean } }
        - name: format
          in: query
          description: Without this, a success must be JSON, or be empty with the status 204. With it the body is text, or a JSON string of that text if its type is `application/json`.
          schema: { type: string, enum: [text] }
      requestBody:
        content:
          application/json: { schema: {} }
      responses:
        '200':
          description: An answer is durable. Of several, the first stands.
          content:
            application/json:
              schema:
                type: object
                required: [repeat]
                properties:
                  repeat: { type: boolean }
        default: { $ref: '#/components/responses/Problem' }

  /v1/replies/{token}/heartbeat:
    x-scope: neutral
    post:
      operationId: heartbeat
      summary: Begin the lease of a claimed call anew
      description: It is 410 if the lease has ended, or the call has. The worker should then stop.
      parameters:
        - { name: token, in: path, required: true, schema: { type: string } }
        - { name: lease, in: query, required: true, schema: { type: string } }
      responses:
        '200':
          description: The renewal is durable.
          content:
            application/json:
              schema: { type: object }
        default: { $ref: '#/components/responses/Problem' }

  /v1/services/{name}/claims/{id}:
    x-scope: namespace
    put:
      operationId: claimCalls
      summary: Lease calls of a pulled service
      description: >
        After a 5xx or a lost connection, send the same claim to any node. It gets the calls that are still leased to it, and renews their leases.
        It is 404 if the service is unknown, and 409 if it has an address.
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
        - { name: id, in: path, required: true, description: 'Fresh for each claim, such as a UUID.', schema: { type: string } }
        - { name: wait, in: query, description: 'How long to wait for a call, up to 60s.', schema: { type: string, default: 0s } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 1 } }
        - { name: lease, in: query, description: From 100ms to 24h., schema: { type: string, default: 30s } }
        - { name: endings, in: query, description: Claim only confirms and releases., schema: { type: boolean } }
      responses:
        '200':
          description: The leases are durable. There are no calls if the wait is over.
          content:
            application/json:
              schema:
                type: object
                required: [calls]
                properties:
                  calls:
                    type: array
                    items:
                      type: object
                      required: [token, lease, call, operation, workflow, namespace, key, once, attempt, body]
                      properties:
                        token: { type: string, description: For the answer and the heartbeats. }
                        lease: { type: string }
                        call: { type: string, description: A pushed call's `Fermata-Call`. }
                        operation: { type: string }
                        workflow: { type: string }
                        namespace: { type: string }
                        key: { type: string, description: A pushed call's `Idempotency-Key`. }
                        once: { type: boolean, description: It is lost if its lease runs out. }
                        attempt: { type: integer, description: From 1. }
                        traceparent: { type: string }
                        method: { type: string, description: 'This and the next two, only if its operation sets them.' }
                        target: { type: string }
                        headers: { type: object, description: 'In lower case. Several values are joined by a comma and a space.', additionalProperties: { type: string } }
                        ending: { type: boolean, description: It is a confirm or a release. }
                        text: { type: string, description: 'The exact request, if `headers` has a `content-type`.' }
                        body: { description: 'The request. It is a string if its `content-type` is not JSON, and null if it is missing or malformed.' }
        default: { $ref: '#/components/responses/Problem' }

  /v1/replies:
    x-scope: neutral
    post:
      operationId: replyToMany
      summary: Answer many calls
      description: Each reply is recorded or refused by itself, as if it had been posted alone. Send those again whose status is 429 or 503.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [replies]
              additionalProperties: false
              properties:
                replies:
                  type: array
                  minItems: 1
                  maxItems: 1000
                  items:
                    type: object
                    required: [token]
                    additionalProperties: false
                    properties:
                      token: { type: string }
                      status: { type: integer, minimum: 200, maximum: 599, default: 200 }
                      body: { description: The answer. }
                      text: { type: string, description: 'In place of `body`, an answer that is not JSON.' }
                      lease: { type: string, description: As for a single reply. }
                      retryAfter: { type: integer, minimum: 1, description: Likewise. }
                      busy: { type: boolean, description: Likewise. }
      responses:
        '200':
          description: One result for each reply, in their order.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                properties:
                  results:
                    type: array
                    items:
                      type: object
                      required: [status]
                      properties:
                        status: { type: integer, description: What the reply would have got alone. }
                        repeat: { type: boolean }
                        detail: { type: string }
        default: { $ref: '#/components/responses/Problem' }

  /v1/placement:
    x-scope: namespace
    get:
      operationId: place
      summary: Find the shard of a key, or the home of a workflow
      parameters:
        - { name: key, in: query, schema: { type: string } }
        - { name: workflow, in: query, schema: { type: string } }
      responses:
        '200':
          description: It depends on the key or the id alone.
          content:
            application/json:
              schema:
                type: object
                required: [shard]
                properties:
                  shard: { type: integer }
        default: { $ref: '#/components/responses/Problem' }

  /v1/workflows:
    x-scope: namespace
    get:
      operationId: listWorkflows
      summary: List workflows
      description: A page may be short or even empty and still have a `next`. It is no snapshot. An unknown parameter is 400.
      parameters:
        - $ref: '#/components/parameters/Labels'
        - { name: state, in: query, schema: { $ref: '#/components/schemas/State' } }
        - { name: type, in: query, schema: { type: string } }
        - { name: prefix, in: query, description: How the ids begin., schema: { type: string } }
        - { name: paused, in: query, description: Only those that are paused., schema: { type: boolean } }
        - { name: reason, in: query, description: Of the abort or the pause., schema: { type: string } }
        - name: program
          in: query
          description: Only running workflows whose program's hash begins like this.
          schema: { type: string }
        - { name: since, in: query, description: Started then or later., schema: { type: string, format: date-time } }
        - { name: until, in: query, description: Started before then., schema: { type: string, format: date-time } }
        - name: order
          in: query
          description: >-
            `newest`, `id`, `label.NAME`, or `-label.NAME` for the highest value first. By default `newest`, or `id` if there is a prefix and no label.
          schema: { type: string }
        - { name: count, in: query, description: Also count the whole list. It may have up to 100000 workflows., schema: { type: boolean } }
        - { name: after, in: query, description: The `next` of the page before., schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 250, default: 50 } }
        - $ref: '#/components/parameters/Partial'
      responses:
        '200':
          description: Statuses, without their results and details.
          content:
            application/json:
              schema:
                type: object
                required: [workflows, next, silent]
                properties:
                  workflows:
                    type: array
                    items: { $ref: '#/components/schemas/Status' }
                  next: { type: [string, 'null'] }
                  count: { type: integer, description: 'The workflows on all pages together. Only with `count`, or in the order of a label.' }
                  silent: { $ref: '#/components/schemas/Silent' }
        default: { $ref: '#/components/responses/Problem' }

  /v1/inspections/{id}:
    x-scope: namespace
    get:
      operationId: inspectWorkflow
      summary: See a workflow's branches, staged effects and journal
      description: The node runs the journal again to find out. The texts are for people, and may change.
      parameters:
        - $ref: '#/components/parameters/Id'
      responses:
        '200':
          description: Its status, and more.
          content:
            application/json:
              schema: { $ref: '#/components/schemas/Inspection' }
        default: { $ref: '#/components/responses/Problem' }

  /v1/calls:
    x-scope: namespace
    get:
      operationId: listCalls
      summary: List the after-commit calls, confirms, releases and notices that are not delivered
      description: They come by service and due time. One that is retried between two pages may be on both.
      parameters:
        - { name: state, in: query, schema: { type: string, enum: [pending, failed] } }
        - { name: service, in: query, schema: { type: string } }
        - { name: after, in: query, description: The `next` of the page before., schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 250, default: 50 } }
        - $ref: '#/components/parameters/Partial'
      responses:
        '200':
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [calls, next, silent]
                properties:
                  calls: { $ref: '#/components/schemas/Calls' }
                  next: { type: [string, 'null'] }
                  silent: { $ref: '#/components/schemas/Silent' }
        default: { $ref: '#/components/responses/Problem' }

  /v1/admin/reservations:
    x-scope: namespace
    get:
      operationId: listReservations
      summary: List the reservations in force on one channel
      description: They come in the order of their workflows' ids. It is no snapshot, and a page may be empty though more follows.
      parameters:
        - { name: channel, in: query, required: true, schema: { type: string } }
        - { name: key, in: query, required: true, schema: { type: string } }
        - { name: after, in: query, description: The `next` of the page before., schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 250, default: 50 } }
      responses:
        '200':
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [reservations, next]
                properties:
                  reservations:
                    type: array
                    items:
                      type: object
                      required: [workflow, millisLeft, tuples]
                      properties:
                        workflow: { type: string }
                        namespace: { type: string, description: 'The workflow''s, if that is another one.' }
                        millisLeft: { type: integer, minimum: 0 }
                        tuples:
                          type: array
                          items:
                            type: object
                            required: [tuple, count]
                            properties:
                              tuple: { type: object, additionalProperties: true }
                              count: { type: integer, minimum: 1 }
                  next: { type: [string, 'null'] }
        default: { $ref: '#/components/responses/Problem' }

  /v1/admin/calls/{id}:
    x-scope: namespace
    parameters:
      - $ref: '#/components/parameters/Id'
      - name: key
        in: query
        description: One call's `Idempotency-Key`. Without it, all the workflow's undelivered calls are meant.
        schema: { type: string }
    post:
      operationId: resendCalls
      summary: Send a workflow's failed after-commit calls again, under the same keys
      parameters: [{ $ref: '#/components/parameters/Stamp' }]
      description: Pending ones are left to their schedule. It is 404 if none has failed.
      responses:
        '200': { $ref: '#/components/responses/Status' }
        default: { $ref: '#/components/responses/Problem' }
    delete:
      operationId: discardCalls
      summary: Give up a workflow's pending or failed after-commit calls for good
      parameters:
        - $ref: '#/components/parameters/Stamp'
        - name: state
          in: query
          description: With `failed`, pending calls are kept.
          schema: { type: string, enum: [failed] }
      description: An attempt that is under way may still arrive. It is 404 if none is pending or failed.
      responses:
        '200': { $ref: '#/components/responses/Status' }
        default: { $ref: '#/components/responses/Problem' }

  /v1/triggers:
    x-scope: namespace
    get:
      operationId: triggers
      summary: All schedules, standing consumers and expiries, with their progress
      responses:
        '200':
          description: In the order of their names.
          content:
            application/json:
              schema:
                type: object
                required: [triggers]
                properties:
                  triggers: { type: array, items: { $ref: '#/components/schemas/Trigger' } }
        default: { $ref: '#/components/responses/Problem' }

  /v1/admin/triggers/{name}:
    x-scope: namespace
    parameters:
      - { name: name, in: path, required: true, schema: { type: string, pattern: '^[A-Za-z0-9._-]{1,100}$' } }
    put:
      operationId: defineTrigger
      summary: Create or change a schedule, a standing consumer or an expiry
      parameters: [{ $ref: '#/components/parameters/Stamp' }]
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: '#/components/schemas/TriggerSpec' }
      responses:
        '200': { $ref: '#/components/responses/Trigger' }
        default: { $ref: '#/components/responses/Problem' }
    delete:
      operationId: deleteTrigger
      summary: Delete a trigger. The workflows that it has started go on
      parameters: [{ $ref: '#/components/parameters/Stamp' }]
      responses:
        '200':
          description: It is gone.
          content:
            application/json:
              schema:
                type: object
                required: [deleted]
                properties:
                  deleted: { type: boolean, description: False if there was none. }
        default: { $ref: '#/components/responses/Problem' }

  /v1/admin/trigger-pauses/{name}:
    x-scope: namespace
    parameters:
      - { name: name, in: path, required: true, schema: { type: string } }
    put:
      operationId: pauseTrigger
      summary: Pause a trigger
      parameters: [{ $ref: '#/components/parameters/Stamp' }]
      responses:
        '200': { $ref: '#/components/responses/Trigger' }
        default: { $ref: '#/components/responses/Problem' }
    delete:
      operationId: resumeTrigger
      summary: Resume a trigger. A schedule goes on from now
      parameters:
        - { $ref: '#/components/parameters/Stamp' }
        - name: reason
          in: query
          description: Ends no pause, but lets the new runs of a trigger from a backup make calls with side effects without pausing.
          schema: { type: string, enum: [restored] }
      responses:
        '200': { $ref: '#/components/responses/Trigger' }
        default: { $ref: '#/components/responses/Problem' }

  /v1/namespace:
    x-scope: namespace
    get:
      operationId: namespace
      summary: The namespace that this request acts in
      responses:
        '200':
          description: Its name, and the workflow types that this node knows in it.
          content:
            application/json:
              schema:
                type: object
                required: [name, types, readOnly, restoring]
                properties:
                  name: { type: string }
                  types: { type: array, items: { type: string } }
                  readOnly: { type: boolean, description: The cluster is read-only. }
                  restoring: { type: boolean, description: The cluster is being restored. }
        default: { $ref: '#/components/responses/Problem' }

  /v1/grants:
    x-scope: namespace
    get:
      operationId: listGrants
      summary: List the grants that this namespace has given or got
      description: An admin of the whole cluster gets all.
      responses:
        '200':
          description: The grants in force.
          content:
            application/json:
              schema:
                type: object
                required: [grants]
                properties:
                  grants: { type: array, items: { $ref: '#/components/schemas/Grant' } }
        default: { $ref: '#/components/responses/Problem' }

  /v1/admin/grants:
    x-scope: namespace
    parameters:
      - { name: channel, in: query, required: true, description: The name of a channel of this namespace., schema: { type: string } }
      - { name: to, in: query, required: true, description: The other namespace., schema: { type: string } }
      - name: right
        in: query
        required: true
        description: To take includes reading and reserving.
        schema: { type: array, minItems: 1, items: { type: string, enum: [read, put, take] } }
      - $ref: '#/components/parameters/Stamp'
    put:
      operationId: grant
      summary: Give another namespace rights on a channel, beside those that it has
      responses:
        '200': { $ref: '#/components/responses/Grant' }
        default: { $ref: '#/components/responses/Problem' }
    delete:
      operationId: revokeGrant
      summary: Take such rights away
      responses:
        '200': { $ref: '#/components/responses/Grant' }
        default: { $ref: '#/components/responses/Problem' }

  /v1/schemas:
    x-scope: namespace
    get:
      operationId: schemas
      summary: The JSON Schemas of the deployed workflows, mailboxes, channels and operations
      parameters:
        - name: workflow
          in: query
          description: Describes the program that this workflow runs, which may be an earlier one.
          schema: { type: string }
      responses:
        '200':
          description: Each schema may refer to `#/$defs/NAME` in this document. An empty one allows any value.
          content:
            application/json:
              schema: { $ref: '#/components/schemas/Schemas' }
        default: { $ref: '#/components/responses/Problem' }

  /v1/activity:
    x-scope: cluster
    get:
      operationId: activity
      summary: Rates and latencies, by type, service, shard and channel
      responses:
        '200':
          description: The whole cluster's last five to ten seconds.
          content:
            application/json:
              schema: { $ref: '#/components/schemas/Activity' }
        default: { $ref: '#/components/responses/Problem' }

  /v1/cluster:
    x-scope: cluster
    get:
      operationId: cluster
      summary: Nodes, shards and leaders
      responses:
        '200':
          description: It comes within a second, whichever groups have no leader.
          content:
            application/json:
              schema: { $ref: '#/components/schemas/Cluster' }
        default: { $ref: '#/components/responses/Problem' }

  /v1/map:
    x-scope: neutral
    get:
      operationId: map
      summary: Where to send requests
      description: >-
        The node answers from memory, where `/v1/cluster` asks every replica. So clients may poll
        this. It can be a few seconds old, which costs a request only a hop.
      responses:
        '200':
          description: The shards are in the order of their numbers.
          content:
            application/json:
              schema:
                type: object
                required: [nodes, initialShards, shards]
                properties:
                  nodes:
                    type: array
                    items:
                      type: object
                      properties: { id: { type: string }, http: { type: string } }
                  initialShards: { type: integer }
                  shards:
                    type: array
                    items:
                      type: object
                      properties:
                        leader: { type: [string, 'null'] }
                        replicas: { type: array, items: { type: string } }
        default: { $ref: '#/components/responses/Problem' }

  /v1/stamps:
    x-scope: neutral
    post:
      operationId: newStamp
      summary: Get a stamp for one operator's request, before its first try
      responses:
        '200':
          description: A stamp that no other request has.
          content:
            application/json:
              schema:
                type: object
                required: [stamp]
                properties:
                  stamp: { type: string }
        default: { $ref: '#/components/responses/Problem' }

  /v1/admin/founding:
    x-scope: cluster
    post:
      operationId: found
      summary: Found a cluster of blank nodes
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [peers]
              properties:
                peers: { type: array, items: { type: string, examples: ['10.0.0.1:7101'] } }
                shards:
                  type: integer
                  minimum: 1
                  maximum: 1024
                  description: Without it there are 8, and the cluster adds more as it grows.
                replicas:
                  type: integer
                  enum: [1, 3, 5]
                  default: 3
                  description: One replica is only for a cluster of one node.
                requireTokenStore:
                  type: boolean
                  default: false
                  description: Refuse several nodes that have no token store. A store that they have is marked either way.
                origin:
                  type: string
                  description: >-
                    CLUSTER@POSITION of a backup. The new cluster serves nobody until that is loaded.
      responses:
        '200':
          description: The cluster's id.
          content:
            application/json:
              schema:
                type: object
                required: [id]
                properties:
                  id: { type: string }
        default: { $ref: '#/components/responses/Problem' }

  /v1/admin/programs:
    x-scope: namespace
    post:
      operationId: deploy
      summary: Deploy a JAR of up to 32 MiB
      parameters:
        - $ref: '#/components/parameters/Stamp'
        - name: service
          in: query
          description: NAME=BASE_URL
          schema: { type: array, items: { type: string } }
        - name: limit
          in: query
          description: NAME=CALLS, the most calls that the cluster sends a service at once. 0 removes it.
          schema: { type: array, items: { type: string } }
        - name: rate
          in: query
          description: NAME=10/s, NAME=500/15m or NAME=100/h, the most attempts that the cluster sends a service in any such time. NAME=0 removes it.
          schema: { type: array, items: { type: string } }
        - name: replace
          in: query
          description: A workflow type that may be taken over although another Java package declares it now, or channel:NAME for a channel whose stored tuples may no longer match its record. Otherwise either is 409.
          schema: { type: array, items: { type: string } }
        - name: ramp
          in: query
          description: The percentage of new workflows that this JAR gets, of each type that has another program. Without it the JAR gets all, and any ramp of its types ends.
          schema: { type: integer, minimum: 0, maximum: 100 }
        - name: changeShared
          in: query
          description: A service that may be changed although other programs use it. Otherwise that is 409.
          schema: { type: array, items: { type: string } }
      requestBody:
        required: true
        content:
          application/java-archive: { schema: { type: string, format: binary } }
      responses:
        '200':
          description: Any node can run it.
          content:
            application/json:
              schema:
                type: object
                required: [hash, types, warnings]
                properties:
                  hash: { type: string }
                  types: { $ref: '#/components/schemas/Texts' }
                  warnings: { $ref: '#/components/schemas/Texts' }
        default: { $ref: '#/components/responses/Problem' }

  /v1/admin/journals/{id}:
    x-scope: namespace
    get:
      operationId: exportJournal
      summary: Export a workflow's journal and program
      description: Whoever has it can answer the workflow's open calls. It is 410 once it is purged.
      parameters:
        - $ref: '#/components/parameters/Id'
      responses:
        '200':
          description: An `Export`, as `inspect.proto` has it.
          content:
            application/x-protobuf: { schema: { type: string, format: binary } }
        default: { $ref: '#/components/responses/Problem' }

  /v1/admin/pauses/{id}:
    x-scope: namespace
    parameters:
      - $ref: '#/components/parameters/Id'
    put:
      operationId: pauseWorkflow
      summary: Pause a workflow
      parameters: [{ $ref: '#/components/parameters/Stamp' }, { $ref: '#/components/parameters/Labels' }]
      description: One that has ended or is committing is not paused, as its status shows.
      responses:
        '200': { $ref: '#/components/responses/Status' }
        default: { $ref: '#/components/responses/Problem' }
    delete:
      operationId: resumeWorkflow
      summary: Resume a paused workflow
      parameters:
        - $ref: '#/components/parameters/Stamp'
        - $ref: '#/components/parameters/PauseReason'
        - name: pause
          in: query
          description: The `paused.id` of the status that was read. A workflow that is in any other pause is left alone, and `tookEffect` is then false. It is required with waive or accept.
          schema: { type: string }
        - name: waive
          in: query
          description: A workflow that is paused as conflict goes on without the calls of earlier runs that it leaves out. If a match has changed since a reply, it runs again from that match, without the messages that have come since. Otherwise it meets the same conflict again.
          schema: { type: boolean, default: false }
        - name: accept
          in: query
          description: A workflow whose pause offers this commits with the changed values that the pause names. Any other is left paused. It cannot be combined with waive.
          schema: { type: boolean, default: false }
      responses:
        '200': { $ref: '#/components/responses/Status' }
        default: { $ref: '#/components/responses/Problem' }

  /v1/admin/retries/{id}:
    x-scope: namespace
    post:
      operationId: retryCall
      summary: Resume a paused workflow from an idempotent call that has used up its attempts
      description: |
        The call is sent again under its key, and what followed its failure is run again, as after a rewind.
        A workflow that is not paused is left alone. It is 409 if the workflow has no such call, or is paused as anything but `failed` or `operator`.
      parameters:
        - $ref: '#/components/parameters/Id'
        - $ref: '#/components/parameters/Stamp'
        - $ref: '#/components/parameters/PauseReason'
        - $ref: '#/components/parameters/Labels'
        - name: call
          in: query
          description: '`SERVICE`, `SERVICE/OPERATION` or an `Idempotency-Key`. It may be left out if all such calls are of one operation.'
          schema: { type: string }
      responses:
        '200': { $ref: '#/components/responses/Status' }
        default: { $ref: '#/components/responses/Problem' }

  /v1/admin/migrations:
    x-scope: namespace
    post:
      operationId: migrateWorkflows
      summary: Move running or paused workflows to the latest deploy of their type
      parameters: [{ $ref: '#/components/parameters/Stamp' }, { $ref: '#/components/parameters/Labels' }]
      description: One whose journal the new code does not follow is left as it was. A repeat is harmless.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [ids]
              properties:
                ids: { type: array, minItems: 1, maxItems: 250, items: { type: string } }
                to:
                  type: string
                  pattern: '^[0-9a-f]{6,64}$'
                  description: The beginning of the hash of the type's default program, or of its ramp's. Without it they move to the default one, but those of a ramp stay.
                dryRun: { type: boolean, default: false }
                allowRepeats:
                  type: boolean
                  default: false
                  description: Also move one whose calls with side effects, or whose timers, the new code would not make again. That cancels those that are open, and waives all missing calls.
      responses:
        '200':
          description: A result for each different id.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                properties:
                  results:
                    type: array
                    items:
                      type: object
                      required: [id, outcome]
                      properties:
                        id: { type: string }
                        outcome: { type: string, enum: [migrated, current, refused, ended, skipped, not-found, unknown] }
                        detail: { type: string, description: 'Where the new code differs, or on which deploy the workflow ended. For people.' }
        default: { $ref: '#/components/responses/Problem' }

  /v1/admin/answers/{id}:
    x-scope: namespace
    post:
      operationId: answerByHand
      summary: Answer a workflow's open call in place of its service
      description: An answer that the program could not read is refused with 400, and not recorded.
      parameters:
        - $ref: '#/components/parameters/Id'
        - name: key
          in: query
          required: true
          description: The call's `Fermata-Call`, or its start as an inspection shows it.
          schema: { type: string }
        - { name: status, in: query, schema: { type: integer, minimum: 200, maximum: 599, default: 200 } }
        - { name: format, in: query, description: 'The body is a text, and is recorded as it is.', schema: { type: string, enum: [text] } }
      requestBody:
        content:
          application/json: { schema: {} }
      responses:
        '200':
          description: An answer is durable. Of several, the first stands.
          content:
            application/json:
              schema:
                type: object
                required: [repeat]
                properties:
                  repeat: { type: boolean, description: 'It has another answer. For a detached call: any earlier one.' }
        default: { $ref: '#/components/responses/Problem' }

  /v1/admin/backups:
    x-scope: cluster
    post:
      operationId: backupStep
      summary: Take one step of a backup or of a restore
      description: '`fermata backup` and `fermata restore` take the steps in their order.'
      requestBody:
        required: true
        description: A `BackupRequest`, as `backup.proto` has it.
        content:
          application/x-protobuf: { schema: { type: string, format: binary } }
      responses:
        '200':
          description: A `BackupResponse`.
          content:
            application/x-protobuf: { schema: { type: string, format: binary } }
        default: { $ref: '#/components/responses/Problem' }

  /v1/admin/shards:
    x-scope: cluster
    put:
      operationId: reshard
      summary: Begin to raise the number of shards, or leave it to the cluster
      description: The cluster goes on by itself. `/v1/cluster` lists the shards that serve so far.
      parameters: [{ $ref: '#/components/parameters/Stamp' }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: Either `shards` alone, which then stays, or `auto` and any of the rest.
              properties:
                shards: { type: integer, minimum: 1, maximum: 1024 }
                auto: { type: boolean }
                shardMebibytes: { type: integer, minimum: 1, description: By default 10240. }
                afterSeconds: { type: integer, minimum: 1, description: By default 300. }
                maxShards: { type: integer, minimum: 1, maximum: 1024 }
      responses:
        '200':
          description: How many shards serve so far.
          content:
            application/json:
              schema:
                type: object
                required: [serving]
                properties:
                  serving: { type: integer }
        default: { $ref: '#/components/responses/Problem' }

  /v1/admin/preferred-zones:
    x-scope: cluster
    put:
      operationId: preferZones
      summary: Keep leaders and workflows in some zones
      description: An empty list means all zones. The answer is 409 if no node is in one of them.
      parameters: [{ $ref: '#/components/parameters/Stamp' }]
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: '#/components/schemas/Zones' }
      responses:
        '200':
          description: The zones that are now preferred. The leaders follow within about a minute.
          content:
            application/json:
              schema: { $ref: '#/components/schemas/Zones' }
        default: { $ref: '#/components/responses/Problem' }

  /v1/admin/drains/{node}:
    x-scope: cluster
    parameters:
      - { name: node, in: path, required: true, schema: { type: string } }
    get:
      operationId: drainProgress
      summary: Ask the control group how many replicas a draining node still has
      description: >-
        At 0, and without `callsOut`, the node can be switched off.
        The answer is 409 if the node is not draining, and 410
        if the cluster has no such node, as when a drained one has been down for long.
      responses:
        '200': { $ref: '#/components/responses/Drain' }
        default: { $ref: '#/components/responses/Problem' }
    put:
      operationId: drain
      summary: Begin to move all replicas off a node
      parameters: [{ $ref: '#/components/parameters/Stamp' }]
      responses:
        '200': { $ref: '#/components/responses/Drain' }
        default: { $ref: '#/components/responses/Problem' }
    delete:
      operationId: undrain
      summary: Let a node have replicas again
      parameters: [{ $ref: '#/components/parameters/Stamp' }]
      responses:
        '200': { $ref: '#/components/responses/Drain' }
        default: { $ref: '#/components/responses/Problem' }

  /v1/admin/archive:
    x-scope: cluster
    get:
      operationId: getArchive
      summary: Show how the continuous archive stands
      responses:
        '200': { $ref: '#/components/responses/Archive' }
        default: { $ref: '#/components/responses/Problem' }
    put:
      operationId: startArchive
      summary: Start archiving, or change how
      description: A setting that is left out stays as it is. It can be restored once a GET shows `latest`.
      parameters: [{ $ref: '#/components/parameters/Stamp' }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [url]
              additionalProperties: false
              properties:
                url: { type: string, examples: ['s3://tidewell/archive?region=eu-west-1'] }
                cutMillis: { type: integer, minimum: 50, maximum: 5000, description: At first 500. }
                retentionSeconds: { type: integer, minimum: 10, description: At first a week. }
                mode:
                  enum: [backup, standby]
                  description: A backup, the default, never delays the cluster. With a standby, every answer and every call waits until the archive has it.
      responses:
        '200': { $ref: '#/components/responses/Archive' }
        default: { $ref: '#/components/responses/Problem' }
    delete:
      operationId: stopArchive
      summary: Stop archiving
      parameters:
        - { $ref: '#/components/parameters/Stamp' }
        - name: force
          in: query
          description: Goes on without the store, and tells the archive when that is back. If the archive has been a standby, it gets 409 until a stop has waited 15 minutes, as `forceFrom` shows.
          schema: { type: boolean }
      responses:
        '200': { $ref: '#/components/responses/Archive' }
        default: { $ref: '#/components/responses/Problem' }

  /v1/admin/read-only:
    x-scope: cluster
    put:
      operationId: makeReadOnly
      summary: Stop all writes, and wait for the last commit
      parameters: [{ $ref: '#/components/parameters/Stamp' }]
      description: |
        After the 200, a backup holds all that the cluster ever confirmed. Starts, transactions,
        cancels and replies get 503, and running workflows stand still. Reads go on.
      responses:
        '200': { $ref: '#/components/responses/WriteMode' }
        default: { $ref: '#/components/responses/Problem' }
    delete:
      operationId: makeWritable
      summary: Take writes again
      parameters: [{ $ref: '#/components/parameters/Stamp' }]
      responses:
        '200': { $ref: '#/components/responses/WriteMode' }
        default: { $ref: '#/components/responses/Problem' }

  /v1/admin/vouch:
    x-scope: cluster
    post:
      operationId: vouch
      summary: Declare that the disk of the node that is asked has all that it ever acknowledged
      description: If that is not so, acknowledged commits can be lost. Prefer the form that names the node, since addresses change hands.
      responses:
        '200':
          description: The groups that have a replica on it. Group 0 is the sequencer.
          content:
            application/json:
              schema:
                type: object
                required: [groups]
                properties:
                  groups: { type: array, items: { type: integer } }
        default: { $ref: '#/components/responses/Problem' }

  /v1/admin/vouch/{node}:
    x-scope: cluster
    parameters:
      - { name: node, in: path, required: true, schema: { type: string } }
    post:
      operationId: vouchFor
      summary: Declare that this node's disk has all that it ever acknowledged
      description: If that is not so, acknowledged commits can be lost. Ask that node itself; any other answers 409.
      responses:
        '200':
          description: The groups that have a replica on it. Group 0 is the sequencer.
          content:
            application/json:
              schema:
                type: object
                required: [groups]
                properties:
                  groups: { type: array, items: { type: integer } }
        default: { $ref: '#/components/responses/Problem' }

  /health/live:
    x-scope: neutral
    get:
      operationId: live
      summary: Whether the process answers, and none of its lanes is stuck
      responses:
        '200': { $ref: '#/components/responses/Healthy' }
        default: { $ref: '#/components/responses/Problem' }

  /health/ready:
    x-scope: neutral
    get:
      operationId: ready
      summary: Whether the node has caught up; a 503 says what it waits for
      responses:
        '200': { $ref: '#/components/responses/Healthy' }
        default: { $ref: '#/components/responses/Problem' }

  /health/settled:
    x-scope: neutral
    get:
      operationId: settled
      summary: Whether the next node may be stopped with no harm to clients; a 503 says why not
      responses:
        '200': { $ref: '#/components/responses/Healthy' }
        default: { $ref: '#/components/responses/Problem' }

  /metrics:
    x-scope: cluster
    get:
      operationId: metrics
      summary: This node's metrics
      responses:
        '200':
          description: Prometheus text.
          content:
            text/plain: { schema: { type: string } }
        default: { $ref: '#/components/responses/Problem' }

  /openapi.yaml:
    x-scope: neutral
    get:
      operationId: describe
      summary: This file
      responses:
        '200':
          description: OpenAPI 3.1.
          content:
            application/yaml: { schema: { type: string } }

components:
  securitySchemes:
    token: { type: http, scheme: bearer, description: Made by `fermata token`. }
  parameters:
    Flow:
      name: Fermata-Flow
      in: header
      description: Any name, such as that of an item or a customer. Under overload the flows take turns, so only those that ask for more than their share wait or get 429. Without it, a workflow's flow is the first key that it reads.
      schema: { type: string, maxLength: 256 }
    Repeat:
      name: Fermata-Repeat
      in: header
      description: Set it if an earlier try got no answer or a 5xx. An overloaded cluster then answers with the status if it has the workflow or the transaction, and with 429 only if it does not.
      schema: { type: boolean }
    Labels:
      name: label
      in: query
      description: |
        Only a workflow that has all these labels, up to 8, each as `NAME=VALUE`.
        `label.approver=dana` is short for `label=approver%3Ddana`.
      schema: { type: array, maxItems: 8, items: { type: string } }
    PauseReason:
      name: reason
      in: query
      description: Do nothing unless the workflow is paused for this reason. `GET /v1/workflows?reason=` lists those.
      schema: { type: string, minLength: 1, examples: [conflict, restored] }
    Partial:
      name: partial
      in: query
      description: |
        Leave out the shards that do not answer, and name them in `silent`. Without this, such a page is a 503,
        so a client that follows `next` gets every row or an error.
      schema: { type: boolean, default: false }
    Stamp:
      name: stamp
      in: query
      description: |
        From /v1/stamps, and the same for all tries of one request. A try is refused with 412 once a
        request with a later stamp has changed the same thing; an earlier try may have taken effect.
        A request without a stamp may only be the first to change that thing, and otherwise gets 412.
      schema: { type: string }
    Id:
      name: id
      in: path
      required: true
      description: Up to 256 bytes with no control character. Workflows and transactions share one set.
      schema: { type: string, minLength: 1 }

  responses:
    Grant:
      description: The rights that are now in force. Every node that is up obeys them.
      content:
        application/json:
          schema: { $ref: '#/components/schemas/Grant' }
    Trigger:
      description: The trigger, without its progress.
      content:
        application/json:
          schema: { $ref: '#/components/schemas/Trigger' }
    Status:
      description: How a workflow or a transaction stands.
      content:
        application/json:
          schema: { $ref: '#/components/schemas/Status' }
    Archive:
      description: The archive. Only a GET has `latest`, `checked` and `problem`.
      content:
        application/json:
          schema:
            type: object
            required: [state]
            properties:
              state: { type: string, enum: ['off', running, stopping, fenced] }
              url: { type: string }
              cutMillis: { type: integer }
              retentionSeconds: { type: integer }
              mode:
                enum: [backup, standby, unchosen]
                description: One that an earlier release started is `unchosen`. It acts as a standby, and a PUT must name its mode.
              problem: { type: string, description: Why the last try at a recovery point failed. }
              forceFrom: { type: string, format: date-time, description: While it is stopping. }
              checked: { type: string, format: date-time, description: When the check for damaged objects last finished a round. }
              latest:
                type: object
                required: [cut, position, time]
                properties:
                  cut: { type: integer }
                  promotable: { type: boolean, description: The cluster shows nothing after this recovery point until a later one has it. }
                  position: { type: string }
                  time: { type: string, format: date-time }
    WriteMode:
      description: The mode that is now in force.
      content:
        application/json:
          schema:
            type: object
            required: [readOnly]
            properties:
              readOnly: { type: boolean }
    Drain:
      description: How many replicas the node still has.
      content:
        application/json:
          schema:
            type: object
            required: [replicas, callsOut]
            properties:
              replicas: { type: integer }
              callsOut: { type: boolean, description: It may still have outside calls out that would be lost with it. }
    Healthy:
      description: It does.
      content:
        application/json:
          schema:
            type: object
            required: [status]
            properties:
              status: { type: string, const: ok }
    Problem:
      description: An RFC 9457 problem document.
      content:
        application/problem+json:
          schema:
            type: object
            required: [type, title, status, detail]
            properties:
              type: { type: string }
              title: { type: string }
              status: { type: integer }
              detail: { type: string }
              recorded: { type: boolean, description: 'In the 410 of a message that came in time, but got no reply.' }
              forgotten: { type: boolean, description: 'In the 410 of a start, a transaction or a message whose earlier tries are no longer known.' }

  schemas:
    Grant:
      type: object
      required: [namespace, channel, to, rights]
      properties:
        namespace: { type: string, description: The one that owns the channel. }
        channel: { type: string }
        to: { type: string }
        rights: { type: array, items: { type: string, enum: [read, put, take] } }

    Selection:
      allOf:
        - $ref: '#/components/schemas/Operation'
        - properties:
            match: { $ref: '#/components/schemas/Match' }
            exactly: { type: object, additionalProperties: true, description: 'In place of `match`: the whole tuple as a read shows it. Numbers compare by value.' }
    TriggerSpec:
      type: object
      required: [kind]
      properties:
        kind: { type: string, enum: [schedule, consumer, expiry] }
        type: { type: string, description: 'Schedule, consumer: the workflow type that is started.' }
        input: { type: object, additionalProperties: true, description: 'Schedule: the input of each run.' }
        cron: { type: string, description: 'Schedule: five fields, or six with the seconds first.' }
        zone: { type: string, description: 'Schedule: a time zone. UTC if left out. Expiry: that of a date or time with no offset.' }
        overlap: { type: string, enum: [skip, wait, allow], description: 'Schedule: for a time that falls due during a run.' }
        missed: { type: string, enum: [latest, none, all], description: 'Schedule: which times are started over a minute late.' }
        timeField: { type: string, description: 'Schedule: the field of the input that is given the scheduled time.' }
        channel: { type: string, description: 'Consumer, expiry: the channel''s name.' }
        namespace: { type: string, description: 'Consumer, expiry: the channel''s, if that is another one. It needs a grant to take.' }
        key: { type: string, description: 'Consumer, expiry: one key. Every key if left out.' }
        match: { $ref: '#/components/schemas/Match' }
        limit: { type: integer, minimum: 1, maximum: 256, description: 'Consumer: how many run at once. 16 if left out.' }
        attempts: { type: integer, minimum: 1, maximum: 1000, description: 'Consumer: for each tuple. 5 if left out.' }
        deadLetters: { type: string, description: 'Consumer: where a tuple goes after its last attempt. CHANNEL.dead if left out.' }
        keyField: { type: string, description: 'Consumer: the field of the input that is given the tuple''s key.' }
        field: { type: string, description: 'Expiry: the field with an ISO 8601 time, or a number since 1970.' }
        unit: { type: string, enum: [seconds, milliseconds], description: 'Expiry: of a number. If left out, milliseconds from 1973 on.' }
        after: { type: string, description: 'Expiry: an ISO 8601 duration by which a tuple outlives that time.' }
        moveTo: { type: string, description: 'Expiry: a channel that gets the expired tuples.' }
    Trigger:
      type: object
      required: [name, spec, paused]
      properties:
        name: { type: string }
        spec: { $ref: '#/components/schemas/TriggerSpec' }
        paused: { type: boolean }
        next: { type: string, description: A schedule's next time. }
        running: { type: integer }
        workflows: { type: array, items: { type: string }, description: The ids of the first five that run. }
        setAside: { type: integer, description: "A consumer's workflows that were paused and have not ended, and tuples that it cannot serve now. They take no place under its limit." }
        refused: { type: integer, format: int64, description: A consumer's runs that met a reservation and used up no attempt. }
        retrying: { type: integer, description: A consumer's tuples that wait for another attempt. }
        committed: { type: integer, format: int64 }
        failed: { type: integer, format: int64 }
        skipped: { type: integer, format: int64, description: A schedule's times that overlapped a run. }
        removed: { type: integer, format: int64, description: 'Tuples that have expired, or became dead letters.' }
        lastError: { type: [string, 'null'] }
    Texts: { type: array, items: { type: string } }
    State: { type: string, enum: [running, committed, aborted] }
    Match: { type: [object, 'null'], additionalProperties: true, description: The fields that must be equal. A time is compared as a time. }
    Is:
      type: object
      description: One or more tests of a field. The bounds are all numbers or all strings. Dates and times compare as instants, in UTC if they have no offset.
      additionalProperties: false
      minProperties: 1
      properties:
        equal: {}
        atLeast: { type: [number, string] }
        above: { type: [number, string] }
        atMost: { type: [number, string] }
        below: { type: [number, string] }
        between: { type: array, minItems: 2, maxItems: 2, items: { type: [number, string] }, description: Both ends are included. }
    Silent:
      description: The shards that did not answer in time, and are left out.
      type: array
      items: { type: integer }

    Operation:
      type: object
      required: [channel, key]
      properties:
        channel: { type: string }
        namespace: { type: string, description: 'The channel''s, if that is another one. Without a grant the answer is 403.' }
        key: { type: string }
        count: { type: integer, minimum: 1, maximum: 9007199254740992, default: 1 }

    Status:
      description: The states `committed` and `aborted` never change, and `committed` is the commit ack.
      type: object
      required: [id, state, position, result, reason, worker, events, rewinds, resumes, mostReplayed]
      properties:
        id: { type: string }
        type: { type: string }
        state: { $ref: '#/components/schemas/State' }
        position:
          type: [string, 'null']
          description: Positions have a fixed width, and sort as text in the serial order.
        result: { description: What the program returned. }
        reason: { type: [string, 'null'], description: Why it aborted. }
        detail: { type: string, description: 'More about the abort, for people.' }
        tookEffect:
          type: boolean
          description: Only for a pause, a resume or a retry. Whether it did that, be it by an earlier try with the same stamp.
        paused:
          description: Only while a running workflow is set aside until a person acts.
          type: object
          required: [id, reason, detail]
          properties:
            id: { type: string, description: Names this one pause. An acceptance or a waiver must give it. }
            reason: { type: string }
            detail: { type: string }
            acceptable:
              description: Only if a resume with accept would let it commit with the changed values that the detail names.
              type: boolean
        progress:
          description: What a running workflow has published last. It promises no commit.
          type: object
          additionalProperties: true
        labels:
          description: The values of each name, if it has labels. Once it has ended, only those of its first branch.
          type: object
          additionalProperties: { $ref: '#/components/schemas/Texts' }
        failedBranches:
          description: |
            How many of its branches have thrown while no join was there to get the exception, and one of the latest.
            The workflow goes on until it joins them.
          type: object
          required: [count, branch, detail]
          properties:
            count: { type: integer }
            branch: { type: integer }
            detail: { type: string, description: The line and the exception. }
        starving:
          description: Present while it runs, once ten rewinds in a row have brought it no further. The channel is one that has changed under it.
          type: object
          required: [rewinds, channel, key]
          properties:
            namespace: { type: [string, 'null'], description: Only for a channel of another namespace. }
            rewinds: { type: integer }
            channel: { type: string }
            key: { type: string }
        malformed:
          description: How often it has passed over a tuple that does not fit its record, and the last one.
          type: object
          required: [count, channel, key, tuple, problem]
          properties:
            namespace: { type: [string, 'null'], description: Only for a channel of another namespace. }
            count: { type: integer }
            channel: { type: string }
            key: { type: string }
            tuple: { type: string }
            problem: { type: string }
        program: { type: string, description: 'The SHA-256 of its JAR: in inspections, and in lists while it runs.' }
        warning: { type: string, description: 'Why a checkpoint could not be taken, or which tuple it waits for after it has lost one.' }
        afterCommit:
          description: Present while some of its after-commit calls are not delivered.
          type: object
          required: [pending, failed]
          properties:
            pending: { type: integer }
            failed: { type: integer, description: These wait for an operator. }
        started: { type: string, format: date-time, description: In lists and inspections. }
        ended: { type: string, format: date-time, description: "In lists and inspections, once it has ended. An earlier release stored none." }
        worker: { type: [string, 'null'], description: The node that ran it last. }
        events: { type: integer, description: The length of its journal. }
        rewinds: { type: integer, description: How often a conflict made it run again from a match. }
        resumes: { type: integer, description: How often it was loaded from storage. }
        mostReplayed: { type: integer, description: The most events that one load ran again. }

    Calls:
      type: array
      items:
        type: object
        required: [workflow, key, service, operation, kind, state, failedAttempts, lastError, nextTry]
        properties:
          workflow: { type: string }
          key: { type: string, description: Its `Idempotency-Key`. }
          call: { type: string, description: 'Its `Fermata-Call`, while it can be answered by hand.' }
          service: { type: string }
          operation: { type: string }
          kind: { type: string, enum: [once, keyed, after-commit, on-end, cancellation, prepare, confirm, release] }
          state: { type: string, enum: [waiting, sending, accepted, used-up, prepared, failed, closed] }
          failedAttempts: { type: integer }
          lastError: { type: [string, 'null'] }
          nextTry:
            type: [string, 'null']
            format: date-time
            description: The earliest time. It is later if the service is at its limit, or keeps failing.

    Inspection:
      allOf:
        - $ref: '#/components/schemas/Status'
        - required: [committing, input, incidents, portrait]
          properties:
            committing: { type: boolean, description: An attempt to commit is open. }
            input: { type: [object, 'null'], additionalProperties: true }
            trace: { type: string }
            incidents:
              description: The last 32 migrations, and appends to the journal that followed a resume or a rewind.
              type: array
              items:
                type: object
                required: [event, resumes, rewinds, undone, worker]
                properties:
                  event: { type: integer }
                  resumes: { type: integer }
                  rewinds: { type: integer }
                  undone: { type: integer }
                  retried: { type: boolean, description: An operator has retried a call. }
                  migratedTo: { type: string }
                  worker: { type: string }
            calls:
              $ref: '#/components/schemas/Calls'
              description: Its open calls and those that had failed attempts, up to 250.
            messages:
              description: Its latest 200 messages, oldest first. Long texts are cut short.
              type: array
              items:
                type: object
                required: [mailbox, id, state, body, reply, time]
                properties:
                  mailbox: { type: string }
                  id: { type: string }
                  state: { type: string, enum: [unread, read, replied, refused] }
                  body: { type: string }
                  reply: { type: [string, 'null'] }
                  time: { type: string, format: date-time }
            messagesOmitted: { type: integer }
            portrait: { $ref: '#/components/schemas/Portrait' }
            log:
              type: array
              description: The last 20 lines that its program logged, each cut to 200 characters.
              items:
                type: object
                required: [time, level, text]
                properties:
                  time: { type: string, format: date-time }
                  level: { type: string, enum: [INFO, WARN, ERROR] }
                  text: { type: string }
            replayStopped:
              type: string
              description: Why there is no portrait, if replaying the program took too much time or memory.

    Portrait:
      description: Null once the journal is purged. Long lists and texts are cut short.
      type: [object, 'null']
      required: [from, until, forked, branches, journal, staged, reservations, claims, omitted]
      properties:
        omitted:
          type: object
          description: How many earlier events, and how many further effects and read conditions, the lists leave out.
          required: [events, staged, claims]
          properties:
            events: { type: integer }
            staged: { type: integer }
            claims: { type: integer }
        from: { type: integer, description: The first event that was run again. }
        until: { type: integer }
        forked: { type: integer, description: How many branches there have been. }
        branches:
          type: array
          items:
            type: object
            required: [number, parent, from, until, state, waitingFor]
            properties:
              number: { type: integer }
              parent: { type: [integer, 'null'] }
              from: { type: integer }
              until: { type: integer }
              state: { type: string, enum: [waiting, returned, failed, cancelled] }
              waitingFor: { $ref: '#/components/schemas/Need' }
        journal:
          type: array
          items:
            type: object
            required: [event, branch, need, outcome]
            properties:
              event: { type: integer }
              branch: { type: integer }
              need: { $ref: '#/components/schemas/Need' }
              outcome: { type: string }
              time: { type: [string, 'null'], format: date-time, description: By its worker's clock. }
        staged:
          type: array
          items:
            type: object
            required: [channel, key, tuple, change]
            properties:
              namespace: { type: [string, 'null'], description: Only for a channel of another namespace. }
              channel: { type: string }
              key: { type: string }
              tuple: { type: string }
              change: { type: integer }
        reservations:
          type: array
          description: The staged takes that were reserved, though their time may be up.
          items:
            type: object
            required: [channel, key, tuple, count, event, millis]
            properties:
              namespace: { type: [string, 'null'], description: Only for a channel of another namespace. }
              channel: { type: string }
              key: { type: string }
              tuple: { type: string }
              count: { type: integer }
              event: { type: integer, description: The event of its grant. }
              millis: { type: integer, description: How long it lasts from then. }
        claims: { $ref: '#/components/schemas/Texts' }

    Need:
      type: [object, 'null']
      required: [verb, subject, request, at]
      properties:
        verb: { type: string, enum: [call, match, peek, sleep, now, join, message, reply, refuse] }
        subject: { type: string }
        request: { type: [string, 'null'] }
        deadline: { type: [string, 'null'], format: date-time, description: When the wait times out. }
        call: { type: [string, 'null'], description: The start of an open call's `Fermata-Call`. }
        at: { type: string, examples: ['Purchase.java:97'] }

    Latency:
      type: [object, 'null']
      description: In milliseconds, rounded up by at most a sixteenth. Null if nothing was measured.
      required: [p50, p99, max]
      properties:
        p50: { type: integer }
        p99: { type: integer }
        max: { type: integer }

    JsonSchema: { type: object, additionalProperties: true }

    Schemas:
      type: object
      required: [workflows, channels, services, $defs]
      properties:
        $schema: { type: string }
        workflows:
          type: object
          description: By type.
          additionalProperties:
            type: object
            required: [program, input, result, mailboxes]
            properties:
              program: { type: string, description: The start of the hash of the program that new workflows run. }
              input: { $ref: '#/components/schemas/JsonSchema' }
              result: { $ref: '#/components/schemas/JsonSchema' }
              ramp:
                type: object
                description: If the type has a ramp, the `program`, `input`, `result` and `mailboxes` of that. Its records are among those of `channels` and `services` too.
              mailboxes:
                type: object
                description: All that its program declares, by name.
                additionalProperties:
                  type: object
                  required: [message, reply]
                  properties:
                    message: { $ref: '#/components/schemas/JsonSchema' }
                    reply: { $ref: '#/components/schemas/JsonSchema' }
        channels:
          type: object
          description: The tuples of each channel, by its name.
          additionalProperties: { $ref: '#/components/schemas/JsonSchema' }
        services:
          type: object
          description: The JSON bodies of each operation, by service and operation.
          additionalProperties:
            type: object
            additionalProperties:
              type: object
              required: [request, answer]
              properties:
                request: { $ref: '#/components/schemas/JsonSchema' }
                answer: { $ref: '#/components/schemas/JsonSchema' }
        $defs:
          type: object
          additionalProperties: { $ref: '#/components/schemas/JsonSchema' }

    Activity:
      type: object
      required:
        [running, commitsPerSecond, abortsPerSecond, conflictsPerSecond, answerToAckMillis, ackPhaseMillis, types, services, shards, hottest, silent]
      properties:
        running: { type: integer }
        commitsPerSecond: { type: number }
        abortsPerSecond: { type: number }
        conflictsPerSecond: { type: number }
        answerToAckMillis: { $ref: '#/components/schemas/Latency' }
        ackPhaseMillis:
          type: object
          required: [run, prepare, decision]
          properties:
            run: { $ref: '#/components/schemas/Latency' }
            prepare: { $ref: '#/components/schemas/Latency' }
            decision: { $ref: '#/components/schemas/Latency' }
        types:
          type: array
          description: The workflows that have ended, by type.
          items:
            type: object
            required: [type, endsPerSecond, durationMillis]
            properties:
              type: { type: string }
              endsPerSecond: { type: number }
              durationMillis: { $ref: '#/components/schemas/Latency' }
        services:
          type: array
          description: The attempts at calls that have ended, and the calls that are open now.
          items:
            type: object
            required: [service, callsPerSecond, failuresPerSecond, callMillis, inFlight, accepted, waiting, pending, failed, backingOff]
            properties:
              service: { type: string }
              callsPerSecond: { type: number }
              failuresPerSecond: { type: number }
              callMillis: { $ref: '#/components/schemas/Latency' }
              inFlight: { type: integer }
              accepted: { type: integer, description: Calls that have got a 202 and wait for their answer. }
              waiting: { type: integer, description: Calls that wait for a retry or for room. }
              pending: { type: integer, description: After-commit calls that are not delivered yet. }
              failed: { type: integer, description: After-commit calls that wait for an operator. }
              backingOff: { type: boolean }
        shards:
          type: array
          items:
            type: object
            required: [shard, leader, lane, laneLagMillis, commitsPerSecond, answerToAckMillis, decisionMillis]
            properties:
              shard: { type: integer }
              leader: { type: string }
              lane: { type: integer }
              laneLagMillis: { type: integer }
              commitsPerSecond: { type: number }
              answerToAckMillis: { $ref: '#/components/schemas/Latency' }
              decisionMillis: { $ref: '#/components/schemas/Latency' }
        hottest:
          type: array
          items:
            type: object
            required: [channel, key, shard, attemptsPerSecond, conflictsPerSecond, prepareMillis]
            properties:
              channel: { type: string }
              namespace: { type: [string, 'null'], description: 'Only for a channel of another namespace, whose `channel` is then NAMESPACE/NAME.' }
              key: { type: string }
              shard: { type: integer }
              attemptsPerSecond: { type: number }
              conflictsPerSecond: { type: number }
              prepareMillis: { type: number, description: The mean time from an attempt's prepares to its decision. }
        silent: { $ref: '#/components/schemas/Silent' }

    Zones:
      type: object
      required: [zones]
      properties:
        zones: { type: array, items: { type: string } }

    Cluster:
      type: object
      required: [id, format, readOnly, nodes, shards, sequencer, types]
      properties:
        id: { type: [string, 'null'] }
        format: { type: integer, description: The newest format that is switched on. }
        readOnly: { type: boolean }
        preferredZones: { type: array, items: { type: string } }
        pendingShards: { type: integer, description: How many shards a resharding has yet to add. }
        autoSplit:
          type: object
          description: Absent while the number of shards is fixed.
          properties:
            shardMebibytes: { type: integer }
            afterSeconds: { type: integer }
            maxShards: { type: integer }
            target: { type: integer, description: The number of shards that it has decided on. }
        splitLacksRoomOn:
          type: array
          items: { type: string }
          description: The nodes for whose disks that resharding waits.
        restoring: { type: boolean, description: "It is being restored, or is a standby, and serves nobody." }
        origin: { type: string, description: The cluster and the position that it was restored from. }
        initialShards:
          type: integer
          description: The shards that it was founded with. Linear hashing needs this to find a key's shard.
        warnings:
          type: array
          items: { type: string }
          description: What an operator should change in how the cluster is set up.
        nodes:
          type: array
          items:
            type: object
            required: [id, http, up, peer, zone, draining, slow, version, maxFormat]
            properties:
              id: { type: string }
              http: { type: string }
              up: { type: boolean }
              peer: { type: string }
              zone: { type: [string, 'null'] }
              draining: { type: boolean }
              replicaCount:
                type: integer
                description: Its replicas, also of shards that a resharding has yet to fill. It may be out of date, so ask `/v1/admin/drains` before you remove a node.
              slow:
                type: [string, 'null']
                description: Why the node is set aside, if it is. It then leads nothing and is not ready.
              version: { type: string, description: The version of Fermata that it runs. }
              maxFormat: { type: integer, description: The format that it writes. It reads all earlier ones. }
        shards:
          type: array
          items:
            allOf:
              - $ref: '#/components/schemas/Group'
              - required: [id, committing, running, holds]
                properties:
                  id: { type: integer }
                  committing:
                    type: integer
                    description: The commits that it coordinates and that are not settled on every shard.
                  running: { type: integer }
                  paused: { type: integer }
                  holds: { type: integer }
                  weight: { type: integer, description: Its measured load as a multiple of the median shard's. }
        sequencer: { $ref: '#/components/schemas/Group' }
        types: { $ref: '#/components/schemas/Texts' }
        programs:
          type: array
          description: What the new workflows of each type run.
          items:
            type: object
            required: [type, program]
            properties:
              type: { type: string }
              program: { type: string }
              ramp:
                type: object
                required: [program, percent]
                properties:
                  program: { type: string }
                  percent: { type: integer }

    Group:
      type: object
      required: [leader, replicas, lag, waiting, damage]
      properties:
        leader: { type: [string, 'null'] }
        format: { type: integer, description: The format of the release that leads it. Absent without a leader. }
        replicas: { $ref: '#/components/schemas/Texts' }
        lag:
          description: By node, how many log entries it has applied fewer than the furthest replica.
          type: object
          additionalProperties: { type: integer }
        waiting:
          description: By node, why its replica cannot serve.
          type: object
          additionalProperties: { type: string }
        damage:
          description: By node, what is damaged in its replica's state, until that is repaired.
          type: object
          additionalProperties: { type: string }
