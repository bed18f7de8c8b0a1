# Low caps
