# Tests that had been eased
