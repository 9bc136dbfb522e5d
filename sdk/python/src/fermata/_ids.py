import time
import uuid


def timed_id() -> str:
    """A fresh id with its time in it, so that the cluster need not keep it for good. Keep it for all tries."""
    millis = f"{time.time_ns() // 1_000_000:012x}"
    return f"t~{millis[:8]}-{millis[8:]}-7{str(uuid.uuid4())[15:]}"
