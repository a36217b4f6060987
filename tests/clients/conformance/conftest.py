import pytest
from wire import Namespace


@pytest.fixture(params=["tail", "indexed"])
def namespace(request):
    """A name not yet used. The test runs twice: straight after each write, and once it is indexed."""
    return Namespace(indexed=request.param == "indexed")


@pytest.fixture
def plain():
    """A name not yet used, for a test in which the index plays no part."""
    return Namespace()
