"""Prints each value that a librdkafka consumer receives.

Usage: librdkafka_consumer.py BOOTSTRAP_SERVERS GROUP TOPIC COMMIT_INTERVAL_MS GROUP_PROTOCOL
"""

import signal
import sys
import threading

from confluent_kafka import Consumer


def main() -> None:
    bootstrap_servers, group, topic, commit_interval_ms, group_protocol = sys.argv[1:]
    consumer = Consumer(
        {
            "bootstrap.servers": bootstrap_servers,
            "group.id": group,
            "group.protocol": group_protocol,
            "auto.offset.reset": "latest",
            "auto.commit.interval.ms": commit_interval_ms,
            "check.crcs": True,
        }
    )
    # An exit in the handler would commit the record of the last poll without printing it.
    stopped = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stopped.set())
    consumer.subscribe([topic])
    try:
        while not stopped.is_set():
            message = consumer.poll(0.1)
            if message is None:
                continue
            if message.error():
                print(message.error(), file=sys.stderr)
            else:
                print(message.value().decode(), flush=True)
    finally:
        consumer.close()


main()
