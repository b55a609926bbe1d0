# A recorded check of groups and tentative messages

This check was written apart from the code that it tests. Its scripts are in `scenarios/record`.
