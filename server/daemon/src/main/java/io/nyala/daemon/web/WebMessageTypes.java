package io.nyala.daemon.web;

/** The message types of this module. */
final class WebMessageTypes {
    static final int NODE_STATUS = 140;
    static final int LOGIN = 141;
    static final int PAGE = 142;
    static final int LOGOUT = 143;

    private WebMessageTypes() {}
}
