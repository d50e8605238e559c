#!/usr/bin/env python3
"""A bank for `custody deliver` to post to. It pays each id once, and can be told to misbehave."""

import argparse
import json
import os
import random
import ssl
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

TERMS = ("payer", "payee", "amount", "currency", "reference")


class Books:
    """One line of JSON for each payment that has a final answer. The file is the bank's money."""

    def __init__(self, path):
        self.lock = threading.Lock()
        self.answered = {}
        self.file = open(path, "a+b")
        self.file.seek(0)
        whole = 0
        for line in self.file:
            if line.endswith(b"\n"):  # A crash may have cut the last one, which nobody heard of.
                self.remember(json.loads(line))
                whole += len(line)
        self.file.truncate(whole)
        os.fsync(self.file.fileno())

    def remember(self, entry):
        self.answered[entry["id"]] = (terms_of(entry), entry["outcome"], entry["detail"])

    def answer_all(self, payments, decide):
        """No answer leaves before it is on disk, or a crash could let an id be paid again."""
        received_ms = int(time.time() * 1000)
        with self.lock:
            answers = [self.answer(payment, decide, received_ms) for payment in payments]
            self.file.flush()
        os.fsync(self.file.fileno())
        return answers

    def answer(self, payment, decide, received_ms):
        if payment["id"] in self.answered:
            terms, outcome, detail = self.answered[payment["id"]]
            if terms != terms_of(payment):
                outcome, detail = "retry", "this id has been used for another payment"
        else:
            outcome, detail = decide(payment)
            if outcome != "retry":
                entry = dict(payment, outcome=outcome, detail=detail, received_ms=received_ms)
                self.file.write(json.dumps(entry).encode() + b"\n")
                self.remember(entry)
        return {"id": payment["id"], "outcome": outcome, "detail": detail}


def terms_of(payment):
    return hash(tuple(payment[term] for term in TERMS))


class Endpoint(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        answers = self.server.books.answer_all(request["payments"], self.decide)
        if random.random() < self.server.options.crash:
            os._exit(1)
        if random.random() < self.server.options.hang:
            self.rfile.read()  # Until the caller gives up.
            self.close_connection = True
            return
        body = json.dumps({"answers": answers}).encode()
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def decide(self, payment):
        options = self.server.options
        if payment["job"] in options.fail_job:
            return "retry", "the payee's bank does not answer"
        if payment["payee"] == "closed" or random.random() < options.reject:
            return "rejected", "AC04 closed account"
        return "paid", ""

    def log_request(self, *_):
        pass


class Server(ThreadingHTTPServer):
    request_queue_size = 128


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("books", help="the file of its payments, which it makes if there is none")
    parser.add_argument("--port", type=int, default=8400, help="on 127.0.0.1")
    parser.add_argument("--cert", help="use TLS, with this certificate")
    parser.add_argument("--key", help="the certificate's key")
    parser.add_argument("--client-ca", help="require a caller's certificate from this authority")
    parser.add_argument("--reject", type=float, default=0, help="the share of payments to reject")
    parser.add_argument("--hang", type=float, default=0, help="of requests to pay, and not answer")
    parser.add_argument("--crash", type=float, default=0, help="of requests to pay, and then exit")
    parser.add_argument("--fail-job", action="append", default=[], help="a job never to pay")
    options = parser.parse_args()

    books = Books(options.books)
    server = Server(("127.0.0.1", options.port), Endpoint)
    server.options, server.books = options, books
    if options.cert:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(options.cert, options.key)
        if options.client_ca:
            tls.verify_mode = ssl.CERT_REQUIRED
            tls.load_verify_locations(options.client_ca)
        server.socket = tls.wrap_socket(
            server.socket, server_side=True, do_handshake_on_connect=False
        )
    server.serve_forever()


if __name__ == "__main__":
    main()
