import base64
import hmac
import urllib.parse
from collections.abc import Awaitable, Callable, MutableMapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Literal

from ._errors import AttemptFailedError
from ._json import to_json
from ._request import body_of, http_of
from ._service import Call, Outcome, Service

_Message = MutableMapping[str, Any]
_Receive = Callable[[], Awaitable[_Message]]
_Send = Callable[[_Message], Awaitable[None]]

# A confirm or a release carries both a request and an answer, of up to 1 MiB each.
_MAX_REQUEST_BYTES = 4 << 20


def asgi_app(
    service: Service, *, secrets: Sequence[str] | Literal["none"]
) -> Callable[[_Message, _Receive, _Send], Awaitable[None]]:
    """Serves a service's pushed calls at `/OPERATION`. Run it with any ASGI server, or mount it in an application.

    The secrets are the bearer tokens that the nodes may send, of at least 16 characters each: see `--service-headers`.
    "none" lets whoever can connect call the service.
    """
    if secrets != "none" and (not secrets or any(len(secret) < 16 for secret in secrets)):
        raise ValueError('Give a list of secrets of at least 16 characters, or "none".')

    # The calls on the loop's own threads may all be waiting for the locks that a confirm or a release frees.
    for_endings = ThreadPoolExecutor(thread_name_prefix=f"fermata-{service.name}-endings")

    def admits(header: str) -> bool:
        return secrets == "none" or any(hmac.compare_digest(f"Bearer {it}".encode(), header.encode()) for it in secrets)

    async def app(scope: _Message, receive: _Receive, send: _Send) -> None:
        if scope["type"] != "http":
            return
        headers = _headers_of(scope)
        try:
            if not admits(headers.get("authorization", "")):
                raise AttemptFailedError(401, "Give the nodes one of this service's secrets with --service-headers.")
            call = _call_of(service, scope, headers)
            threads = for_endings if call.operation.endswith(("/confirm", "/release")) else None
            outcome = await service.attempt(body_of((await _body_of(receive)).decode(), call.http), call, threads)
        except AttemptFailedError as failed:
            outcome = Outcome.of(failed)
        except (KeyError, ValueError) as error:
            outcome = Outcome.of(AttemptFailedError(400, f"This is no workflow's call: {error!r}"))
        await _respond(send, outcome)

    return app


def _headers_of(scope: _Message) -> dict[str, str]:
    values: dict[str, list[str]] = {}
    for name, value in scope["headers"]:
        values.setdefault(name.decode("latin-1"), []).append(value.decode("latin-1"))
    return {name: ", ".join(each) for name, each in values.items()}


def _call_of(service: Service, scope: _Message, headers: dict[str, str]) -> Call:
    # Only the raw path tells a slash in a value from one between values.
    whole = (scope.get("raw_path") or b"").decode().partition("?")[0] or urllib.parse.quote(scope["path"], safe="/:")
    path = whole.removeprefix(urllib.parse.quote(scope.get("root_path", ""), safe="/:") + "/").removeprefix("/")
    operation = service.operation_at(path)
    target = f"{path}?{scope.get('query_string', b'').decode()}"
    own_headers = headers.get("fermata-headers", "").replace(",", " ").split()
    token = headers["fermata-reply-token"]
    # A token has 16 bytes of the call's key, perhaps a namespace that ends with U+000F, and then the id as it is.
    stored = base64.urlsafe_b64decode(token + "==")[16:].decode()
    return Call(
        id=headers["fermata-call"],
        idempotency_key=headers.get("idempotency-key", headers["fermata-call"]),
        operation=operation,
        workflow_id=stored.rpartition("\x0f")[2],
        namespace=headers.get("fermata-namespace", "default"),
        traceparent=headers.get("traceparent"),
        reply_token=token,
        http=http_of(operation, scope["method"], target, headers, own_headers),
    )


async def _body_of(receive: _Receive) -> bytes:
    body = bytearray()
    while True:
        message = await receive()
        if message["type"] == "http.disconnect":
            raise AttemptFailedError(400, "The connection has closed.")
        body += message.get("body", b"")
        if len(body) > _MAX_REQUEST_BYTES:
            raise AttemptFailedError(413, "A request may have 4 MiB at most.")
        if not message.get("more_body"):
            return bytes(body)


async def _respond(send: _Send, outcome: Outcome) -> None:
    if isinstance(outcome.body, str):
        kind, body = b"text/plain; charset=utf-8", outcome.body.encode()
    else:
        kind, body = b"application/json", b"" if outcome.body is None else to_json(outcome.body).encode()
    headers = [(b"content-type", kind), (b"content-length", b"%d" % len(body))]
    if outcome.retry_after:
        headers.append((b"retry-after", b"%d" % outcome.retry_after))
    if outcome.busy:
        headers.append((b"fermata-busy", b"true"))
    await send({"type": "http.response.start", "status": outcome.status, "headers": headers})
    await send({"type": "http.response.body", "body": body})
