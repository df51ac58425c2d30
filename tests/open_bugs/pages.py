"""The dashboard of a cluster, in a browser."""

from contextlib import contextmanager

from tests.service.browser import chromium


@contextmanager
def page_of(cluster, job):
    with chromium() as browser:
        browser.sign_in(f"{cluster.url}/#/runs/{job}", cluster.must("token", "create", "olga", "--operator"))
        browser.sees(".title .badge", "done")
        yield browser
